# 4416: A rank with particles passes `buffer_bytes`

State: partly fixed. Harm: promise. Found by the tester `stress`, a model.

## How it showed

A rank with `buffer_bytes=200e6` held up to 377 MB of copies, while its particles grew by 7% a step beside a slow analysis.

## Cause

The buffers that `put` allocates in a hurry were not counted when the next spare one was made. A spare that had proved too small also stayed beside the hurried one.

## Fix

A spare is made only if it fits in the budget beside all buffers in use. It is faulted in by 4 MiB at a time, and is given up if a `put` takes the room meanwhile. A `put` that must allocate drops the spares if they are in the way.
The case peaks at 196 MB.

## What is left

A step counts with its own size, but its buffer is usually a quarter larger, and up to 2.5 times the largest recent step. A sudden large step beside such buffers can still exceed the budget by their unused part.
Counting that part would fail steps that fit today. Giving its pages back was not built.

## Test

`test_no_spare_buffer_is_kept_beside_one_that_put_has_allocated_unless_both_fit_the_budget` in `tests/unit/bridge/test_particle_tiles.py`. It fails without the fix.

`test_a_sudden_large_step_beside_a_partly_used_buffer_keeps_to_the_budget`, in the same file, is expected to fail: the buffers take 2,650 bytes of a budget of 2,000. It passes with the same total if the earlier step fills its buffer.

## Cost

Near the budget, more puts pay for fresh pages. That was not timed.

## What did not work

At first, dropping the spares freed nothing. A local variable still held the one that had just been tried, as the test showed.
