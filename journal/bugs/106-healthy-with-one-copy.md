# 106: The status is healthy while data has one copy

State: fixed. Harm: lost. Found by the core tester.

## How it showed

A worker crashed between two runs, and a state of 64 MB had to be copied again over slow links. The status was `healthy` after 0.1 s.
An operator who trusted that and lost another worker lost the state.

## Cause

The status waited for the run state's `complete` only while some worker was absent. A crashed worker refuses connections, so it is never absent for long.

## Fix

The status is `recovering` until the epoch is `complete`, whatever began it (`state_of` in `client/status/survey.py`). In the tester's case it now turns `healthy` after 13.5 s.
Together with [104](104-unequal-memory-one-machine.md) and [105](105-benched-machine.md), `healthy` means that the loss of any one worker, or of one of several machines, would be survived now.

## Test

`test_the_cluster_is_recovering_until_the_second_copies_are_made_again` in `tests/simulated/placement/test_machines.py`.

## Cost

The status also says `recovering` while copies follow a planned move, or a new worker.

## What did not work

Nothing else was tried.
