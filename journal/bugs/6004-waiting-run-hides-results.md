# 6004: A simulation of another name hides all rows

State: fixed. Harm: lost. Found by a model, after 0.7.0.

## How it showed

B only waited for the cluster, and closed. The recording of A then showed no row.

## Cause

A recording had one history, that of its latest run.

## Fix

Each name has its own history (`protocol/state/shown.py`), in recordings and in tables. See [the design](../stated-parents.md).

## Test

`test_simulations_of_different_names_hide_none_of_each_others_rows` and `test_a_run_without_a_result_hides_none` in `tests/unit/campaign/test_recording.py`.

## Cost

A step can occur once for each name, unless the reader asks for one. Recordings have format 5.
