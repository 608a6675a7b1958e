# 410: Long error messages make all results unreadable

State: fixed. Harm: stops. Found by the stress tester.

## How it showed

An assertion printed 100,000 numbers on 150 steps. A reader that came later got no result at all.

## Cause

A reason had no limit, and a reader's batch is bounded by its values' size alone. So the batch's message outgrew the largest frame, on every try.

## Fix

`failures.explain` words every exception of an analysis or a recipe. It keeps the first and the last 500 characters, so the type and the line both remain.

## Test

`test_a_long_error_is_cut_and_still_names_its_line` in `tests/cluster/worker/test_ordinary_process.py`. The case passes.

## Cost

The middle of a long message is lost.
