# 5322: A return to an abandoned run follows the rollback

State: fixed. Harm: wrong. Found by the lead, a model, among the manual's known issues.

Since 0.8.0 [a restart names its parent](../stated-parents.md), or starts afresh where two runs can be it. `test_no_time_chooses_between_two_candidates` in `tests/unit/campaign/test_parents.py` has the stories.
The rest of this entry tells of the earlier fix, which is deleted.

## How it showed

A rollback comes as far as the run that it superseded. The simulation then restarts from a kept checkpoint of the older run, under the same name or none. With uneven time steps the analyses go on from the rollback, with no `reason`.

## Cause

A rollback that has reached the step is taken to have overwritten the checkpoint. With uneven time steps, the restart's first time fits both runs, so its calls are those of an ordinary restart of the rollback. Doubting that would reset the states at each batch job after each blow-up. A fix needs the simulation to say which checkpoint it has read.

## Fix

Where the two runs had different times at the checkpoint, the restart's first time often does speak for the abandoned one. It then follows neither, and names both states (`state/contenders.py`). Either of these counts:

- The abandoned run had that very time, to the last bit, as a deterministic code has. Each run now keeps the time of the step after its last two checkpoints. A round number does not count, since clocks with a few lengths of step meet there by chance.
- The time step from the abandoned run is within a factor of 2 of its last. That from the rollback is negative, or over 4 times its longest.

**No fix is possible for the rest,** in which the time fits both runs. In these two stories a run puts steps 0 to 39, a rollback 10 to 39, and both have about the time 39 there. A third run begins at step 40 with the time 40.1. The calls are the same to the last byte.

| The third run has read | The right answer |
|---|---|
| The rollback's checkpoint | The rollback's state |
| The first run's checkpoint | The first run's state |

Starting afresh is wrong for the first story. That is the manual's own procedure after a blow-up, and G7 promises that it resumes. Every batch job would need an `adopt` until the abandoned run is passed. Only the simulation knows which file it has read, and `TAILRACE_SIMULATION` is its way to say so.

## Test

`test_no_time_chooses_between_two_candidates` in `tests/unit/campaign/test_parents.py`, and `test_no_time_chooses_between_a_rollback_and_the_abandoned_run` in `tests/cluster/campaign/test_coverage.py`.

Up to 0.7.0: In `tests/unit/campaign/test_lineage.py`: `test_a_return_that_repeats_the_abandoned_runs_time_does_not_follow_the_rollback` and the next. The original story stays an expected failure.
On real processes: `test_saved_runs_show_a_return_to_the_abandoned_one` in `tests/cluster/campaign/test_coverage.py`.

## Cost

A rollback's own restart could meet the second rule by chance. None did in the 1,500 random stories of `test_a_rollbacks_own_restart_finds_no_contender`. The factors are a judgement, and were not measured on real codes.

## What did not work

Following the abandoned run on such evidence was rejected on paper. A fit by chance would bring a blow-up back in silence, as in 3524.
