# 1862: An edit after a sliced state resets it beside a like scan

State: fixed. Harm: lost. Found by the tester of the late fixes to saved states. 0.5.0 has it too. Both cases went on at `5b8fa57f`, before the fixes of partial states were narrowed.

## How it showed

With `avg` for `time_average`, two analyses went from 6 ranks to 2, and then only the factor `L` was changed. Both started afresh, and said so:

- `(avg(u * u) - avg(u) * avg(u))[:, 3, 0] * L`.
- `avg(u, version=1)[:, 1, 0] * L`, if the same edit added another analysis with `avg(2 * u, version=1)` above it. Without that it goes on.

`avg(derivative(u, order=2) * derivative(u, order=2))[:, 13, 0]` likewise started afresh when the derivative was given a name and written once. That too went on at `5b8fa57f`.

The manual says that neither a threshold nor another analysis resets a state.

## Cause

With two equal scans, the reach has the digest of the whole analysis. That is the cost of [1777](1777-twin-scans-exchange-their-parts.md).

Calls with a `version` that differ only in what feeds them are numbered through the whole recipe, in `Definitions._alike`, and the number is part of the reach.

Beside a lag of several steps, the reach also has the digest of [1804](1804-twin-lags-swapped-in-one-use.md), which naming a repeated call changes.

## Fix

Where the digests differ, the trial of [1861](1861-older-state-with-a-halo.md) finds out whether the state has all that is needed. All three cases go on.
A state that an earlier release has padded is left to [1647](1647-padded-state-reset-by-an-edit.md).

## Test

`test_a_state_that_was_cut_anew_outlasts_an_edit_that_needs_no_more_of_it` and `test_an_edit_may_come_together_with_other_ranks` in `tests/unit/campaign/test_partial_states.py`.

## Cost

See 1861.

## Since then

Padding has been [removed](../partial-states.md), and with it this fix and those of its tests that looked at blanks.
