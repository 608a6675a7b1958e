# 1472: A healthy machine stays benched beside one that is too small for the copies

State: fixed. Harm: lost. Found by the second record tester. 0.5.0 has it too.

## How it showed

One machine had two workers of 1 GB, and a second had one. A third had a worker of 200 MB, too small for a lag of 40 steps of 3.2 MB.
The second was paused three times, and stayed benched although it was healthy. Both copies then lay on the first, and the status was `degraded`.
The first machine's crash 10 s later lost the state and all 212 results. That happened in two runs of two. Without the pauses nothing was lost.

## Cause

The fixes of [1202](1202-short-pauses-bench-a-machine.md) and [1341](1341-third-machine-stays-benched.md) ask only whether two machines serve (`_is_needed_for_copies` in `scheduler/membership/workers.py`). The small one counts, although it holds no second copy.

## Fix

Only the placement shows whether the copies are apart. If they are not, a worker of another machine that was merely silent, or that the last epoch did not need, gets a term of 3 s (`Membership.shorten_terms_beside`). The case passes, and so did 300 maintenance and succession seeds.

## Test

`test_a_term_on_the_bench_is_short_if_the_other_machine_is_too_small_for_the_copies` in `tests/simulated/placement/test_machines.py` failed before the fix.

## Cost

As for 1202.

## What did not work

Judging a machine by its workers' memory was rejected on paper, since whether it is too small depends on the jobs.
