# 5466: After `seaborn.set_theme()`, every step fails that calls `contour` or `imshow`

State: fixed. Harm: stops. Found by the tester `recipes`, a model.

## How it showed

The script calls `seaborn.set_theme()` for its own plots. A function that takes contour lines from Matplotlib, and does not use seaborn, then fails each step with "None is not a valid value for cmap" (U1). It showed twice with seaborn, and in the case, which registers a colour map as seaborn does. The control passes, and so does b4ebbfcf.

## Cause

By reading: `library_options` sends `image.cmap = "rocket"`, but the workers have not imported what registers that name.

## Fix

A colour map that Matplotlib does not come with travels beside its name. An option that the worker cannot follow stays as it is: a colour that it does not know, `text.usetex` without LaTeX, or any option of a library that it lacks.

## Test

`test_a_themes_colour_map_goes_along` and the two after it in `tests/unit/executor/copies/test_settings.py`.

## Cost

Such a picture looks other than the script's, as all did in b4ebbfcf. A colour map stays registered in the executor.
