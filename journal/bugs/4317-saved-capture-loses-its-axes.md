# 4317: A saved capture of a phase space loses its axes

State: fixed. Harm: wrong. Found by the tester of the part `physicist`, a model.

## How it showed

`open_capture(...)["position/z"]` was [0, 1, 2, 3] for [10, 30, 50, 70]. The coordinates came back as `position%2Fz`.

## Cause

An array's name is escaped for the file system, and `open_capture` did not undo that. The same held for a table's columns and for shifts.

## Fix

An escaped array has its name in `tailrace_name`, as in a recording, and `open_capture` restores it. For earlier formats it undoes the escape.

Captures now have format 5. Work since format 4 had moved the list of checksums from `value/` to `step/` under the old number, and had moved it in the sample too. Real captures of format 4 then failed to open, with the list "missing". The sample is the original again, and both places are read.

## Test

`test_an_axis_of_any_name_keeps_its_coordinates`, `test_captures_of_every_format_open_whole` and `test_a_capture_of_format_4_is_still_checked` in `tests/unit/client/test_captures.py`.

## Cost

A new format.

## What did not work

Nothing else was tried.
