# 2883: The dashboard of a recording shows another id

State: fixed. Harm: wrong. Found by the particle tester.

## How it showed

`e["id"].max()` was recorded as 4611686018429487903, and `tailrace dashboard DIR` showed 4611686018429488128, with all its digits. `open_results` was right.

## Cause

xarray reads integers as floats, so that a missing one can be NaN. The dashboard turned those floats back into integers.

## Fix

The dashboard reads the stored integers, and finds the gaps by their fill value.

## Test

`test_a_recorded_id_keeps_all_its_digits`, in `tests/cluster/dashboard/test_dashboard_recording.py`.

## Cost

None.
