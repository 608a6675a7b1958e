# 339: Two batch jobs that start together both give way

State: fixed. Harm: stops. Found by the operator tester.

## How it showed

A chain was submitted twice, and both jobs got their nodes at one moment. Each saw the other, and exited.

## Cause

A job set the chain's comment, and gave way to any other job that had it.

## Fix

A job first marks itself as starting. It gives way to one that has the chain's comment, or to a starting one with a lower number. It waits for a starting one with a higher number to decide, since that may have looked first.

A chain also ended silently if its script was killed outright, because a link queued the next only as it ended. It now does so as it starts, and withdraws that link if the simulation finishes, or the job is cancelled or requeued.
A requeued job withdraws any that it has left behind, before it looks for a twin.

## Test

`test_of_two_jobs_that_start_together_one_carries_the_campaign_on` in `tests/cluster/cli/test_slurm.py`.

`test_a_chain_goes_on_after_its_recorder_its_scheduler_and_then_its_script_have_been_killed` is next to it. The other tests there now expect the pending link, and the withdrawn ones, in the queue.

## Cost

A chain has one more job in the queue. If you cancel a job whose script is not running, as while it waits to be requeued after a lost node, cancel its next link too.

## What did not work

Letting the lower number always win was rejected on paper: an old link that is requeued after its end has the lower number, and must give way.
