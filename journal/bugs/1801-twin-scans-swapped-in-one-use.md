# 1801: One use of a scan passes to its twin, and reads blanks

State: fixed. Harm: wrong. Found by the developer of partial states, who read the fix of [1777](1777-twin-scans-exchange-their-parts.md).

## How it showed

With `a` and `b` both `time_average(u)`, `a[:, 1] + b[:, 9] + a[:, 22]` became `a[:, 1] + b[:, 9] + b[:, 22]`. On the same six ranks that gave 3.32 for 4.60, as `ok` and with no reason.

## Cause

The reach had only the order in which the scans were first used, and that stayed the same.

## Fix

Calls that are alike are numbered, and the reach has a digest of which one each later call uses. The case now starts afresh, and says why.

A state of 0.5.0 has no reach. If it has such scans, it goes on only if each new chunk shares elements with what its own scan kept. That sees any swap on the same blocks, but may miss one that comes with larger blocks.

## Test

`test_a_scan_does_not_pass_for_its_twin_in_one_of_its_uses` and `test_twins_of_0_5_0_go_on_unless_they_lack_a_chunk` in `tests/unit/campaign/test_partial_states_after_an_edit.py`.

## Cost

None that was measured.

## What did not work

The first fix numbered only scans, and through the whole recipe. An edit to another analysis could change those numbers, and lags had the same bug: [1804](1804-twin-lags-swapped-in-one-use.md).

## Since then

Padding has been [removed](../partial-states.md), and with it this fix and those of its tests that looked at blanks.
