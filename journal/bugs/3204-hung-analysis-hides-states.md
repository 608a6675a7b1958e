# 3204: An analysis that hangs through a whole leg costs its job's other states that leg

State: fixed. Harm: lost. Found by the physicist tester.

## How it showed

One analysis of a job hung while the ranks redistributed three times. A healthy time average beside it took in the steps of the second leg, and then went on without them. Only its next `reason` said so.

## Cause

In that leg the hung analysis took no step, so the job ended while that analysis still awaited its state. None of such a job's states passed into the campaign's history until the wait was over.
The next job found only the states of the leg before. A restart goes through the same code.

## Fix

Each pipeline's states pass on by themselves (`JobEntry.state_holders`).

## Test

`test_the_other_states_keep_every_step_while_an_analysis_hangs_through_several_legs` in `tests/simulated/jobs/test_redistribution.py`.

## Cost

None that was measured.

## What did not work

Reading the states from the jobs that still wait was rejected on paper. The workers would have held one more copy of each healthy state for every leg of the hang.
