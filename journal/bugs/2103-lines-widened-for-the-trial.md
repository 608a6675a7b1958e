# 2103: `np.apply_along_axis` takes the wider type of its trial line

State: partly fixed. Harm: wrong. Found by the tester of the second fixes. The fix of [1976](1976-line-of-ones-decides-the-type.md) caused it, so no release has it.

## How it showed

`np.roots` of lines with real roots gave complex numbers, so their square root was 2.62j where NumPy gives NaN. A function that returns `argmax` or NaN gave floats for ints.

## Cause

Every line was widened to the type that a line of ones gives.

## Fix

Only integers are widened, and only to a float. The roots are right again.

**What remains** is the second form. Its values are right, but they are floats.

## Test

`test_real_lines_stay_real_though_the_trial_line_gives_complex_numbers` in `tests/unit/graph/test_calls_inside_map.py`. The test for ints is expected to fail.
