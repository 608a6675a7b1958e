# 5469: A function that uses Pillow is refused after a trial call, if the script imports Matplotlib

State: fixed. Harm: stops. Found by the tester `recipes`, a model.

## How it showed

The script imports `matplotlib.pyplot`, and tries a function that saves and opens a PNG. The job is refused: "PIL.Image.ID[0] was 'PNG' where the call was written, but is 'BMP' on the workers". Nobody has changed a setting (U1, L8). It showed in 4 of 4 setups. The control without the trial passes, and so does b4ebbfcf.

## Cause

By reading: `ID` is a registry that plugins append to as they are imported, so its order is that of the imports. `register_open` is not among the followed functions, so the list passes for a setting.

## Fix

A list that starts as `[]` in the package's text is a registry, if a function of its file changes it or the package is large. It is not compared. A list that starts with entries still is.

## Test

`test_the_order_of_a_registry_is_no_setting` in `tests/unit/executor/copies/test_settings.py`.

## Cost

An analyst's new order of such a list is missed. A new entry at its end was missed before.

## What did not work

To leave out all that any function of the package writes was rejected on paper, since it would miss `lab.configure(gamma=1.4)`.
