# 1223: A profile of the coordinates lands on the last axis

State: fixed. Harm: wrong. Found by the interfaces tester.

## How it showed

If the last axis was as long as r, `x * f(x.coords["r"])` laid the profile along it. That held for `np.interp` and `np.clip` with keywords, `np.gradient(q, r)`, `np.emath`, `np.linalg.norm` of a list, and SciPy's splines.

## Cause

Those functions return plain arrays. The name was put back only for listed functions, and only from positional arguments.

## Fix

Keywords count, and so do `np.emath` and the coordinates given to `np.gradient`.

A function that begins with `np.asarray`, as SciPy's do, or that gets the coordinates inside a list, never calls Tailrace. What it returns is a
plain array, equal in every respect to one that the analyst means for the last axis. NumPy's rule, which the manual promises, puts that on the last axis.
So no program can tell the two apart, and Tailrace refuses exactly that case: a plain array of one axis meets a virtual array, another axis than the last has its length,
and the analyst has asked for that axis' coordinates. The error gives a spelling for each meaning. A program that never asks for them keeps NumPy's rule.

## Test

`test_a_profile_of_the_coordinates_lies_along_their_axis` in `tests/unit/graph/test_mistakes.py`. The two tests after it have the refusal, and the built-in maths that must not meet it.

## Cost

A right program is refused if it uses `r` for one purpose, and a plain profile along a last axis of the same length for another. It must write `profile[None]`.

## What did not work

Refusing a plain array wherever another axis has its length was rejected on paper. It would break right programs on every square grid.
