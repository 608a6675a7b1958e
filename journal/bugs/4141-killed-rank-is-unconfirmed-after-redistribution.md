# 4141: Killed rank is unconfirmed after redistribution

State: fixed. Harm: promise. Found by the tester `clients`, a model.

## How it showed

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

A rank that is killed just as a new leg opens gives `unconfirmed`, "the run may be complete", and not `aborted`. By my reading it never attached to that leg, so it is given up as unreachable and does not count as crashed (scheduler/membership/silent_ranks.py:36, worker/ingest/rank_session.py:157).

## Cause

Workers counted only the control links that named the present leg. A rank that had yet to hear of that leg had none, so it could be neither reached nor seen to die.

## Fix

That of [4126](4126-worker-crash-at-redistribution-ends-a-living-run.md).

## Test

`test_a_rank_that_is_killed_on_its_way_to_the_next_leg_aborts_the_run` in `tests/simulated/jobs/test_borders.py`.

## Cost

See there.
