# 1743: A worker stays benched after a cut that comes and goes

State: fixed. Harm: stops. Found by the third cluster tester. The fix of [1522](1522-healthy-workers-benched-for-two-cut-ones.md) caused it.

## How it showed

A benched worker's cut healed and came back, and then a new epoch began. The worker was still benched 55 s after the cut had healed again.

## Cause

It sent `Healed` as that epoch began, on the strength of the earlier answer, and then `CutOff`. Each message goes out once in an epoch, so the second `Healed` never did.

## Fix

`Healed` takes an answer in the present epoch. The probes end with that answer, so no `CutOff` can follow it.

## Test

`test_a_benched_worker_returns_though_its_cut_heals_and_comes_back_before_the_next_epoch` in `tests/simulated/recovery/test_benching.py`, which fails without the fix.

## Cost

None.

## What did not work

Nothing else was tried.
