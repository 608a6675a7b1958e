# 3201: The legs of finished dicts push each other's results out

State: fixed. Harm: lost. Found by the physicist tester.

## How it showed

Ten dicts ran through four redistributions. As soon as the run had closed, reading any of them raised `ResultsMissed`.

## Cause

The scheduler keeps the last 32 jobs that have stopped, and each leg of each dict or stream counted as one.

## Fix

The legs of a job count as one job, whose last 32 legs stay (`JobTable.surplus_jobs`).

## Test

`test_the_legs_of_finished_dicts_do_not_push_each_other_out` in `tests/cluster/bridge/test_redistribute.py`.

## Cost

The placement may list up to 32 legs for each of the 32 stopped jobs. The time that this takes was not measured.
