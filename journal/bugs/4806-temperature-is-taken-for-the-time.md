# 4806: Temperature is taken for the time

State: fixed. Harm: wrong. Found by the tester `outside`, a model.

## How it showed

An integer coordinate `Time` with `axis="T"` was passed over for a temperature called `t`. The steps got the times 300, 301 and 303.

## Cause

Any integer coordinate not called `time` was taken for a count of steps, whatever its attributes said, and any series called `t` for the times.

## Fix

What the file declares goes before a name. A series `t` with a unit that is not one of time is only a candidate, which the error names.

## Test

`test_the_times_are_those_that_the_file_declares` in `tests/unit/client/test_saved_formats.py`.

## Cost

A time `t` in a code's own units, such as `a/cs`, must be named with `--time` unless it is the axis' own coordinate.

Bugs 5145 and 5152 came from that cost, and narrowed the rule to the units of temperatures and angles.
