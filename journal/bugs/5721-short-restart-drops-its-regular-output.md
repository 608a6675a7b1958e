# 5721: Through the engine, a restart with one regular output loses it, if outputs lie off the multiples

State: fixed. Harm: lost. Found by the tester `restarts`, a model.

[`FirstOutput` now names the beat](../engine-beat.md), which ends the cases under "What is left". Each is a story in the test. The fix below is deleted.

## How it showed

With `Interval=10`, a code writes 5, 15, 25, 35 and stops at 37. Its restart writes 37 and 45, and stops at 48. The next writes 48, 55 and 65. A running sum ends at 200 for 245, `ok` and with no `reason`. The engine says that 45 is left out, and step 5 is `lost` in the third run (G7, E4). This is a relative of 5711.

It showed in 2 of 2 runs, and the control passes. f548b603 fails too, and on b4ebbfcf the program fails.

## Cause

From reading: `likeliest_regular` has one vote each for 37, 45 and 48, and takes the first for the beat. The first run's clock shows that 37 was a stop.

## Fix

A beat now comes last if the run has passed one of its iterations without an output. That of 37 lacks 47, and that of 48 lacks 38, which leaves 45.

With this and the fix of 5712, 5 of the tester's 70 random chains have a wrong sum, where 14 had. All five have outputs off the multiples of `Interval`. With the fix of 5711 too, 9 of 120 further chains are wrong. On 6a84db3d those nine and eleven others are.

## What is left

- A short restart's outputs may fit several beats, as 41, 42 and 45 do in 37, 41, 42, 45, 48. The engine takes the first, so 41 stands for 45.
- A restart whose first output is a multiple takes it for regular at once. On the beat of 9, the run 30, 39, 40, 49 then counts 40 for 39. On that of 1, the run 60, 61, 64, 69 loses 61.
- After 5, 15, 25 and then 25, 27, 30, a restart with 30, 35 starts afresh, and says so. The cause was not found.

The campaign knows the beat in the first two, but the ranks do not. They would all have to learn it before their first put, and a recipe may not have read its directory by then. That was not built.

## Test

The story "one regular output between stops" in `tests/cluster/engine/test_engine_restarts.py`.

## Cost

By reading, a pause among a run's first few outputs now counts against their beat.
