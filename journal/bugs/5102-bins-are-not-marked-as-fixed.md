# 5102: A histogram's bins count as moving in a PCA's modes and in a saved capture

State: fixed. Harm: wrong. Found by the tester `clients`, a model.

## How it showed

For a phase space with the axis `z` on a shifted step, the saved capture has a `z_shift` of 20 and no `fixed_axes`. The labels of the PCA's modes have an empty `fixed`, and by reading, the dashboard then shifts them (X5). These are relatives of 4606 and 4621. It showed in every run, and the control passes.

## Cause

`_mode_labels` builds new labels without `fixed` (`analyses/pca/api.py`), and `_lay_out` does not call `fixed_attribute` (`client/captures/files.py`).

## Fix

Both pass the fixed axes on.

## Test

`test_bins_stay_fixed_in_a_pcas_modes_and_in_a_saved_capture` in `tests/cluster/analyses/test_moving_window.py`.

## Cost

None.
