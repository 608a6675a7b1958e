# 11053: After a change of its points, a sketch publishes modes that are far off

State: fixed. Harm: wrong. Found by the tester of clients, a model.

## How it showed

A recipe changed a sketch's `thin` at a restart. For a drifting blob, the modes at the new points were `ok` but 25 to 120% off, and grew worse at every seventh step. The manual says that they are zero until they are within about 10%. 0.8.0 has it too.

## Cause

The modes at new points are a fit, which allowed only for the variance that the sketch had dropped. Smooth data drops next to none, so the fit leant on very weak rows. Those are stored in 16 bits on the longest row's scale, and each renewal of the basis rounds them again.
With 32 bits the fault vanished, which showed the cause.

## Fix

The fit takes that rounding for a second noise, in the mixes and in the error that decides whether a mode is published. Its size follows from the number of bits and of renewals, and was not tuned. No state has changed.

Nine kinds of field ran for 90 steps, with the change at step 3, 10 or 40. These are the worst distances from NumPy's modes, and how many published modes were over 20% off.

| Change at step | Before | Now |
|---|---|---|
| 3 | not run | 0.14, none |
| 10 | 2.83, 253 | 0.12, none |
| 40 | 111, 88 | 0.16, none |

## Test

`test_modes_at_new_points_stay_right_as_their_basis_is_rounded` in `tests/cluster/analyses/test_pod.py`. The tester's script ends with its modes within 4%.

## Cost

Weak modes come later. After the change at step 10 that was up to 7 steps. After the one at step 40, two fields had not shown some modes 50 steps later that had been right to 10% before.

## What did not work

Storing the points in 32 bits gave the same accuracy, and the modes a little sooner. But the points of every saved sketch would have started afresh, in a larger state.
