# 1862: An edit after a sliced state resets it beside a like scan

State: open. Harm: lost. Found by the tester of the late fixes to saved states. 0.5.0 has it too. Both cases went on at `5b8fa57f`, before the fixes of partial states were narrowed.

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

## Test

`test_a_factor_after_a_sliced_state_can_change_on_other_ranks` and `test_another_call_with_a_version_does_not_reset_a_sliced_state` in `tests/unit/campaign/test_needless_fresh_starts.py` each have a case that is expected to fail.
