# 2963: On a busy machine, first steps take a worker past its limit

State: fixed. Harm: promise. Found by `test_temporary_values.py` on an overloaded machine.

## How it showed

Eight analyses that each take 100 MB brought a worker of 600 MB to between 601 and 676 MB.

## Cause

A first step's loan is a guess ([2145](2145-temporaries-of-several-analyses.md)). After a second it shrank to what the task had taken so far, and stayed there.
In a trace, tasks had had a core for only 0.09 to 0.25 s by then, and were still filling their arrays. They counted for 45 to 73 MiB and went on to take 95, while the rest was lent to others.

## Fix

The guess stands until the task has run or slept for 0.5 s. From then on a loan grows with its task.

## Test

Two tests in `tests/unit/worker/test_scratch.py` cover both parts. On one core beside busy loops, `test_temporary_values.py` failed in 1 of 2 runs before the fix, and in neither of 2 after it.
It also passed 4 of 4 at a load average over 100.

## Cost

First steps take their turns more slowly on a busy machine. A task that takes its memory only after that half second can still pass the limit beside those that were let in meanwhile.
