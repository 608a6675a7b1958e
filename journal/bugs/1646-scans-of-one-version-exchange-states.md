# 1646: Two scans of one version exchange their states

State: partly fixed. Harm: wrong. Found by the third tester of the operator's tools.

## How it showed

Two lines that each made a scan with `version=1` changed places. The result was 9,900 for 18,810, as `ok` and with no reason. 0.5.0 has it too.

## Cause

States go by the order of their calls, and the version hides everything else from the digest.

## Fix

The signature also has digests of each such call and of its input. If one of them has moved to another's place, the analysis starts afresh and says why, as it already did with two versions or none. The old state stays.

That includes the scans without a version behind one that has it. Two lags of one shape and type that feed a scan are known by a rough digest of how they are computed, and each keeps its own past.
If an edit under a `version` changes the order of the lags, and two such lags cannot be told apart, neither goes on, and the `reason` says that steps are left out.

If the edit also changes all that tells two scans apart ([1779](1779-functions-swapped-with-an-edited-input.md)), they are known by the order in which the analysis' expression uses them. If that has changed too, it starts afresh and says why.
Two that keep both their lines and their uses have been edited in place, which a `version` promises to outlast.

**What no fix can reach:** states of 0.5.0 lack those digests, so on their first restart two like scans or lags can still be exchanged. No fix is possible, since 0.5.0 saves the same signature for either order of the lines.
For scans, the first `reason` after that restart now says that their order is taken on trust.
Two like lags also go by their order if one edit both swaps them and changes each. That looks like an edit in place, which must cost no step ([1978](1978-factor-under-a-version-drops-a-step.md)). The manual says that a `version` means this.

## Test

`test_scans_of_one_version_never_exchange_their_states` and the tests after it in `tests/unit/campaign/test_identity.py`. One checks the `reason` for a state of 0.5.0, and one shows the exchange for such a state, as an expected failure.
`test_two_lags_keep_their_own_pasts_when_an_edit_changes_their_order` in `tests/unit/campaign/test_earlier_lags.py`, and `test_two_lags_under_a_version_never_exchange_their_pasts` in `tests/unit/campaign/test_partial_states.py`.

## Cost

Three fields in the saved signature. An edit in place costs the state if it changes both scans and turns their uses round, and costs a warm-up if it changes the order of two lags that cannot be told apart.

## What did not work

Handing each scan its own state in the new order was rejected on paper. The lags that feed the scans are numbered by the same order, so they would be exchanged in their turn.
