# 1882: A lower job with large pieces costs a higher one some steps as it starts

State: fixed. Harm: promise. Found by a rerun of the case of [520](520-lower-job-shrinks-window.md). The fix of [507](507-peek-doubles-a-ranks-memory.md) caused it, so no release has it.

## How it showed

Two ranks of 8 MB put ten steps a second. A job of priority 1 read four points, and one of priority 0 was to read the whole field, though only from a far step on.
The higher job skipped two to four steps from the ninth on, as `late offer`, in every run. Without the lower job it skipped none. 0.5.0 skipped none in the one run that was tried.

## Cause

Eight steps had been promised for the small job alone, each with a buffer of 16 bytes. The pool counted those as whole buffers, and so did not allocate the large ones when the lower job came.
A trace showed it allocating them from step 5 to step 9. By then offers were only two steps ahead, and the votes waited for the allocations.

So the case needs slow fresh pages. On a machine that took 25 ms for each buffer, it skipped nothing. With 80 ms added to each, it skipped five or six steps in three runs of three.

## Fix

An old buffer counts as its share of a new one. The large buffers are therefore allocated as soon as the job comes, while the promised steps last. With the same 80 ms, three runs skipped nothing.

## Test

`test_a_large_jobs_buffers_are_allocated_while_the_steps_promised_without_it_last` in `tests/unit/bridge/test_rank.py`.
It replaces a test on real processes that depended on the machine's pace, and passed without the fix where pages were quick.

## Cost

The old buffers may take a twentieth of a new one beside the four.

## What did not work

We first took it for a rest of 520, whose case has a slow step. It needs none, and one rank alone did not show it.
