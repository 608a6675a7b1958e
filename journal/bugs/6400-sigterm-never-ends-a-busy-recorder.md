# 6400: SIGTERM never ends a recorder whose checkpoints come faster than its saves

State: fixed. Harm: stops. Found by the tester of the feed and of SIGTERM, a model.

## How it showed

A simulation marked every step, about 20 times a second. The recorder alone got SIGTERM, and was still saving 20 s and 370 steps later, in two of two tries. Without the marks it ended within a second.

## Cause

It ended only once its latest occasion for a save had been saved, and each checkpoint is a new occasion.

## Fix

Once the signal's goals have settled, later checkpoints are no occasion.

## Test

`test_a_recorder_ends_although_checkpoints_come_faster_than_it_saves_them` in `tests/cluster/campaign/test_sigterm.py`.

## Cost

None.
