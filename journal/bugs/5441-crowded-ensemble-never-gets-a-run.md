# 5441: Simulations that start together fill the workers' places to wait, and none ever gets a run (from the fix of 4526)

State: fixed. Harm: stops. Found by the tester `cluster`, a model.

## How it showed

Two workers ran with `ulimit -n 256`. Eight named simulations of 32 ranks started together, with no fault. None got a run in 40 s and more, in 2 of 2 runs: each waited for its last ranks, and the status advised giving all the same name (S11, G8). The control, in which one starts 6 s before the others, passes. So does the case on b4ebbfcf.

## Cause

From reading. Places to wait go to whoever comes first, and are kept for good (`_may_wait_here` in worker/process.py, `Door.has_room_to_wait`). Once parts of several simulations hold them all, every missing rank is sent away, and nobody gives way. Each of these simulations alone is far below the limit that 4526's entry names as its cost.

## Fix

A crowded worker sends away the rank that is last in line, which need not be the newcomer. All workers order simulations alike, by size and then by name, so the first becomes whole.

## Test

`test_simulations_that_start_together_do_not_keep_each_other_from_becoming_whole` in `tests/cluster/worker/test_ordinary_process.py`.

## Cost

While files are short, simulations are no longer served in the order of their arrival.
