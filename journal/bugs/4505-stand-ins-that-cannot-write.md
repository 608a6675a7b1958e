# 4505: Stand-ins that can no longer write still count

State: fixed. Harm: lost. Found by the tester `leads`, a model.

## How it showed

After the workers' mount turned read-only and the scheduler's machine was cut off, two of four sums left out 167 of 323 accepted steps. This was left of bug 2961.

## Cause

A stand-in checked the folder only at its start, and its worker believed that for good.

## Fix

With each read of the log it asks the file system whether the folder is writable and has room, and its worker believes it for 3 s. A cut within about 5 s of the mount's change still finds it counted. The design is in [living-clusters-files.md](../living-clusters-files.md).

## Test

`tests/simulated/recovery/test_half_faults.py` and `tests/unit/scheduler/test_leadership_log.py`

## Cost

Two more system calls every 2 s. A quota that is used up does not show in them, but it stops the scheduler's appends too.

## What did not work

At first each read wrote a nameless file of 4 kB. A healthy cluster then never stopped writing, and `tests/promises/short/test_no_files.py` failed CI. That test had not been run before the change was landed.
