# 2103: `np.apply_along_axis` takes the wider type of its trial line

State: fixed. Harm: wrong. Found by the tester of the second fixes. The fix of [1976](1976-line-of-ones-decides-the-type.md) caused it, so no release has it.

## How it showed

`np.roots` of lines with real roots gave complex numbers, so their square root was 2.62j where NumPy gives NaN. A function that returns `argmax` or NaN gave floats for ints.

## Cause

Every line was widened to the type that a line of ones gives.

## Fix

As for [1923](1923-apply-along-axis-truncates-a-rank.md): the type is joined from the real lines alone.

## Test

`test_real_lines_stay_real_though_the_trial_line_gives_complex_numbers` in `tests/unit/graph/test_calls_inside_map.py`.
