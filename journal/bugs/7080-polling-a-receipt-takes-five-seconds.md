# 7080: Polling a receipt takes five seconds

State: fixed. Harm: promise. Found by the ranks tester.

## How it showed

Three ranks put every 0.2 s, and after every 20th step polled `receipt.status` until it changed, as 0.7.0's manual allows. That took 0.07 to 0.17 s in 0.7.0.
With [standing votes](../standing-votes.md), polling by `wait(0)` took 4.4 to 5.2 s in four of five tries. That is the only way in C and Fortran, and the manual said that `wait` was prompt. Reading `status` asked for nothing either.

## Cause

The primary holds verdicts back until the rank asks. Only a wait that blocks did ask, and `statistics`.

## Fix

`wait(0)` asks, and so does each reading of a pending status after the first. Polling `status` then took 0.11 to 0.15 s.
The first reading does not ask, since many programs look once after each put, and would then never get a standing vote.

## Test

`test_polling_a_receipt_asks_for_the_verdicts_that_are_held_back` in `tests/cluster/bridge/test_rest.py`.
