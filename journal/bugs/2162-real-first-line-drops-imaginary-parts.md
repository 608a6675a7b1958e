# 2162: A real first line costs a rank its imaginary parts

State: fixed. Harm: wrong. Found by the tester of the last fixes. It is a form of [1923](1923-apply-along-axis-truncates-a-rank.md), and 0.5.0 has it too.

## How it showed

`np.apply_along_axis(np.roots, 1, a)` inside `map` dropped the imaginary parts of a rank whose first line had real roots, as `ok`.

## Cause

NumPy takes each chunk's type from its first line.

## Fix

As for [1923](1923-apply-along-axis-truncates-a-rank.md): the type is joined from the real lines alone.

## Test

`test_a_rank_keeps_its_imaginary_parts_though_its_first_line_is_real` in `tests/unit/graph/test_calls_inside_map.py`.

## What did not work

Widening every line to the trial line's type mended it, but made real roots complex ([2103](2103-lines-widened-for-the-trial.md)).
