# 4505: Stand-ins that can no longer write still count

State: fixed. Harm: lost. Found by the tester `leads`, a model.

## How it showed

After the workers' mount turned read-only and the scheduler's machine was cut off, two of four sums left out 167 of 323 accepted steps. This was left of bug 2961.

## Cause

A stand-in checked the folder only at its start, and its worker believed that for good.

## Fix

It tries a write with each read of the log, and its worker believes it for 3 s. A cut within about 5 s of the mount's change still finds it counted. The design is in [living-clusters-files.md](../living-clusters-files.md).

## Test

`tests/simulated/recovery/test_half_faults.py` and `tests/unit/scheduler/test_leadership_log.py`

## Cost

Each scheduler and stand-in writes a nameless file of 4 kB every 2 s.
