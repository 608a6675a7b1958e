# 950: The recorder exits before the next run

State: fixed. Harm: lost. Found by the operator tester.

## How it showed

On a standing cluster whose workers were silent, `submit --keep` was run again for the next run, and exited with 0 at once.

## Cause

With no worker's answer the status calls the ended run `running`, so the command took it for the run to wait for.

## Fix

A run that the scheduler does not call open, and whose job is over, is over whatever the status says.

## Test

`test_a_recorder_that_starts_while_the_workers_are_silent_stays_for_the_next_run` in `tests/cluster/campaign/test_starting.py`.

## Cost

None that was measured.

## What did not work

Going by the scheduler's open run alone was rejected on paper. A restarted scheduler calls no run open until the ranks are back, and the Slurm script restarts the recorder at that very moment.
