# 1223: A profile of the coordinates lands on the last axis

State: no fix possible for what remains. Harm: wrong. Found by the interfaces tester.

## How it showed

If the last axis was as long as r, `x * f(x.coords["r"])` laid the profile along it. That held for `np.interp` and `np.clip` with keywords, `np.gradient(q, r)`, `np.emath`, `np.linalg.norm` of a list, and SciPy's splines.

## Cause

Those functions return plain arrays. The name was put back only for listed functions, and only from positional arguments.

## Fix

Keywords count, and so do `np.emath` and the coordinates given to `np.gradient`.

A function that begins with `np.asarray`, as SciPy's do, or that gets the coordinates inside a list, never calls Tailrace. What it returns is a
plain array, equal in every respect to one that the analyst means for the last axis. NumPy's rule, which the manual promises, puts that on the last axis.
So no program can tell the two apart. The manual says how to name the axis again.

## Second opinion

The work on campaigns checked the argument, on paper, and it holds. Tailrace could see the call if the coordinates were no `ndarray`, since `np.asarray` would then ask for them. But a program that passes `r` to SciPy for one purpose,
and multiplies by `np.hanning(n)` along the last axis for another, makes the same calls as the mistaken one. A refusal would break it.

## Test

`test_a_profile_of_the_coordinates_lies_along_their_axis` in `tests/unit/graph/test_mistakes.py`. Its spline is expected to fail.

## Cost

None.

## What did not work

Refusing a plain array wherever another axis has its length was rejected on paper. It would break right programs on every square grid.
