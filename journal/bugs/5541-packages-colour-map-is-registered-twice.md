# 5541: A job that uses cmocean is refused if one of its colour maps is the default (from the fix of 5466; works in b4ebbfcf)

State: fixed. Harm: stops. Found by the tester `launches`, a model.

## How it showed

The script sets `rcParams["image.cmap"] = "cmo.thermal"`, and its function also names `cmocean.cm.balance`. The job is refused with "A colormap named "cmo.thermal" is already registered" (L8, U1). It showed in 3 of 3 runs, one of them with the real cmocean. The control keeps the default map, and passes. So does the case on b4ebbfcf.

## Cause

By reading: `Opened` now swaps the options before it loads the copy, and `_set_style` registers the map under its name. Swapping back leaves it registered. The package's import then registers the same name, which raises.

## Fix

The fix of 5466 had caused this. A worker that lacks the colour map registers it under another name.

## Test

The last line of `test_a_themes_colour_map_goes_along` in `tests/unit/executor/copies/test_settings.py`.

## Cost

None.
