# 8046: A new cluster erases paused workers that were retiring

State: fixed. Harm: lost. Found by a model that reviewed the journal of 0.8.0.

## How it showed

Two workers were retiring, and were paused in the handover. Their successor and the scheduler died. A new cluster restored the recipes at once, and its fence erased the only copy of the state.

## Cause

A new cluster waited only for the workers that served in the log's latest epoch.

## Fix

It waits for `Roster.holders`. Those are also the benched workers, and the absent ones whose copies had yet to be made again. The absent ones had the same fault, one epoch later. See [giving-up.md](../giving-up.md).

## Test

`test_a_new_cluster_waits_for_holders_that_no_longer_served` in `tests/simulated/recovery/test_takeover.py`, and two planted errors in `tests/model`.

## Cost

If a machine falls silent and the whole cluster is killed before any later epoch, the next cluster waits for that machine too. The log's entries have one more field, which may be missing.
