# 8951: A woken scheduler brings a stopped recipe back

State: fixed. Harm: promise. Found by the tester of the remaining promises, a model.

## How it showed

A stand-in took over from a paused scheduler, and the cluster was stopped. The old scheduler woke, and the next cluster ran the stopped job.

## Cause

A stop only removed the files, so the woken scheduler's own was again the latest.

## Fix

A scheduler whose recipes are gone, by a stop or a cancel, writes a file without any. That outranks every earlier scheduler's.

## Test

`test_a_scheduler_that_wakes_does_not_bring_back_what_its_successor_has_ended` in `tests/unit/scheduler/test_kept_recipes.py`.

## Cost

One small file. On a full disk a stop can still only remove the files.
