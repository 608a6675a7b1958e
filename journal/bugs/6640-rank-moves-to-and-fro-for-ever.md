# 6640: The scheduler moves one rank to and fro for ever

State: fixed. Harm: stops. Found by the fixer `jobs`, a model.

## How it showed

In the search for the minute's silence of [6021](6021-many-small-jobs-delay-an-alert.md), we read every loop that the scheduler can enter, and then called `assignment.primaries` with random speeds.
It did not return for 4 of 974 inputs. Each of those had two workers of one speed below 1.

## Cause

`_even_out` moves a rank while it is smaller than the gap between two workers' loads. Between equal workers that differ by one rank, the rank is exactly as large as the gap.
The loads are running sums of `size / weight`, so rounding made the gap a little larger, in both directions.

Two workers get the same odd speed when both are relieved at once and the others lack the memory for all their ranks: `Balance._affordable` then tries 0.5000005 and 0.75000025.
With those, 7 of 80 regular layouts looped. The scheduler's loop then stands still, while its heartbeat thread goes on, so a stand-in replaces it only after a minute.
That fits the report of 6021, whose run had called equal workers slow seven times. We have no stack from that run, so it is the likely cause, and not a proven one.

## Fix

A rank that is as large as the gap, within rounding, does not move.

## Test

`test_no_rank_goes_to_and_fro_between_two_equally_slow_workers` in `tests/unit/scheduler/test_placing.py`.
