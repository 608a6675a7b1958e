# 8015: A job's table raises from the 33rd run on

State: fixed. Harm: stops. Found by the tester of memory, a model.

## How it showed

After 34 runs from step 0, `to_pandas` raised `ResultsMissed` for steps that the last run had.

## Cause

The table passed on the error of a run that the cluster had dropped, although later runs superseded it.

## Fix

It reads on, and raises such an error only if the steps would have been among its rows.

## Test

`test_a_table_misses_no_row_that_a_later_run_has_superseded` in `tests/cluster/campaign/test_retention.py`.

## Cost

An error about an earlier run comes once the latest has been read.
