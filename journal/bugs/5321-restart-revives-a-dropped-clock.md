# 5321: A restart revives a new clock that the run had dropped

State: fixed. Harm: promise. Found by the lead, a model, with the simulator.

Superseded: [there are no stray times or tentative states any more](../new-clocks.md).

## How it showed

Step 88 had a stray time, and step 89 an earlier one still. Within a run, a third step that is behind then fails as a first one does. After a restart at 90 it began the average afresh instead.

## Cause

Since the fix of [4213](4213-average-mixes-two-clocks.md), a restart took any stray step after the state's last for a new clock's first. That the run had given up on that clock was not saved.

## Fix

The coverage says so, and format 6 saves it.

## Test

[A time that goes back now begins a new average](../new-clocks.md).
`test_every_restart_after_a_time_that_went_back_goes_on_from_the_new_average` in `tests/cluster/campaign/test_coverage.py`.

Up to 0.7.0: `test_a_restart_revives_no_new_clock_that_has_gone_back_in_its_turn` in `tests/cluster/campaign/test_coverage.py`.
