# 4416: A rank with particles passes `buffer_bytes`

State: fixed. Harm: promise. Found by the tester `stress`, a model.

## How it showed

A rank with `buffer_bytes=200e6` held up to 377 MB of copies, while its particles grew by 7% a step beside a slow analysis.

## Cause

The buffers that `put` allocates in a hurry were not counted when the next spare one was made. A spare that had proved too small also stayed beside the hurried one.

## Fix

A spare is made only if it fits in the budget beside all buffers in use. It is faulted in by 4 MiB at a time, and is given up if a `put` takes the room meanwhile. A `put` that must allocate drops the spares if they are in the way.
The case peaks at 196 MB.

A step now also counts with the unused part of its buffer, and so do the fields' buffers for promised steps. Idle buffers for fields give way to particles.
That had to wait until a lack of room was a skip ([5341](5341-step-without-room-is-accepted-and-failed.md)). A rank that has refused a step then promises fewer, so that the next one fits.

## Test

`test_no_spare_buffer_is_kept_beside_one_that_put_has_allocated_unless_both_fit_the_budget` in `tests/unit/bridge/test_particle_tiles.py`. It fails without the fix.

`test_a_sudden_large_step_beside_a_partly_used_buffer_keeps_to_the_budget` and the test after it, in the same file, fail without the second part.

## Cost

Near the budget, more puts pay for fresh pages. That was not timed.
If the fields alone fill `buffer_bytes`, the first steps with many particles are skipped.

## What did not work

At first, dropping the spares freed nothing. A local variable still held the one that had just been tried, as the test showed.
