# 852: Steps that never come take the room of a second copy at `close`

State: fixed. Harm: promise. Found by the case of bug 102, once [408](408-machine-loss-overfills.md) had made its memory lean.

## How it showed

A run put one step for a slow analysis, on workers with room for 3.4. `close` left that step `pending`, though its second copy would have fitted.

## Cause

Two more steps had been admitted ahead. They still counted as in use after the run had ended, and so they did for a draining job.

## Fix

Steps from the run's end on take no room.

## Test

`test_steps_that_were_promised_beyond_the_end_leave_their_room_to_the_last_steps_second_copy` in `tests/simulated/jobs/test_memory.py`.

## Cost

None.

## What did not work

Nothing else was tried.
