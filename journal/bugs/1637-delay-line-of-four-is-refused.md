# 1637: A scan that keeps four steps is refused

State: fixed. Harm: promise. Found by the third tester of the clients. 0.5.0 has it too.

## How it showed

A scan with the state `(now, *last[:-1])` and `initial=(0.0,) * 4` was refused with "the state of a scan must keep its shape and type, but changes on every step". With three zeros it ran.

## Cause

`trace_scan` in `graph/dask/scans.py` widens one more of the zeros to an array in each trace, and gives up after four traces (`MOST_TRACES`).

## Fix

The limit grows with the number of arrays in the state.

## Test

`test_a_scan_can_keep_its_last_four_steps_from_plain_zeros` in `tests/unit/graph/test_writes_and_initials.py`.

## Cost

A delay line of n steps is traced n times.

## What did not work

The first design held.
