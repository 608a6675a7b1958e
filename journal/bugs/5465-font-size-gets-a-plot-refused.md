# 5465: A function that calls `plt.figure` is refused once the script has set a font size or a style

State: fixed. Harm: stops. Found by the tester `recipes`, a model.

## How it showed

After `plt.rcParams["font.size"] = 14`, a function with `plt.figure(); plt.plot(u); plt.savefig(...)` is refused: "matplotlib.pyplot.rcParams['font.size'] was 14.0 where the call was written, but is 10.0 on the workers". So is one that reads `plt.rcParams` after `plt.style.use("ggplot")`. The manual says that `rcParams` go along (U1, L8). It showed in 3 of 3 setups. The control passes, and so does b4ebbfcf.

## Cause

By reading: `settings_behind` lists the floats of `pyplot.rcParams`, and `Opened.__init__` compares them while the copy's options are not swapped in.

## Fix

`rcParams` are sent, so they are not compared. What a `matplotlibrc` has set was refused in the same way, and is now sent too.

## Test

`test_a_font_size_is_sent_and_not_refused` in `tests/unit/executor/copies/test_settings.py`.
