# 339: Two batch jobs that start together both give way

State: partly fixed. Harm: stops. Found by the operator tester.

## How it showed

A chain was submitted twice, and both jobs got their nodes at one moment. Each saw the other, and exited.

## Cause

A job set the chain's comment, and gave way to any other job that had it.

## Fix

A job first marks itself as starting. It gives way to one that has the chain's comment, or to a starting one with a lower number. It waits for a starting one with a higher number to decide, since that may have looked first.

A chain still ends silently if its script is killed outright, because a link queues the next only as it ends. That was not attempted.

## Test

`test_of_two_jobs_that_start_together_one_carries_the_campaign_on` in `tests/cluster/cli/test_slurm.py`.

For what remains, `test_a_chain_goes_on_after_its_script_has_been_killed` in `tests/cluster/cli/test_slurm.py` is expected to fail.

## Cost

None that was measured.

## What did not work

Letting the lower number always win was rejected on paper: an old link that is requeued after its end has the lower number, and must give way.
