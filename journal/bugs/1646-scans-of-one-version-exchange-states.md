# 1646: Two scans of one version exchange their states

State: partly fixed. Harm: wrong. Found by the third tester of the operator's tools.

## How it showed

Two lines that each made a scan with `version=1` changed places. The result was 9,900 for 18,810, as `ok` and with no reason. 0.5.0 has it too.

## Cause

States go by the order of their calls, and the version hides everything else from the digest.

## Fix

The signature also has digests of each such call and of its input. If one of them has moved to another's place, the analysis starts afresh and says why, as it already did with two versions or none. The old state stays.

That includes the scans without a version behind one that has it. Two lags of one shape and type that feed a scan are known by a rough digest of how they are computed, and each keeps its own past.
Two that differ only inside a function of `map` or `apply` still go by their order.

States of 0.5.0 lack those digests, so on their first restart two identical scans or lags can still be exchanged. Nor can it be seen if the same edit changes all that tells the two apart ([1779](1779-functions-swapped-with-an-edited-input.md)).

## Test

`test_scans_of_one_version_never_exchange_their_states` and `test_scans_that_a_version_hides_never_exchange_their_states` in `tests/unit/campaign/test_identity.py`.
`test_two_lags_keep_their_own_pasts_when_an_edit_changes_their_order` in `tests/unit/campaign/test_earlier_lags.py`.
The test of a swap that changes both calls and both inputs is expected to fail.

## Cost

A field in the saved signature.

## What did not work

Handing each scan its own state in the new order was rejected on paper. The lags that feed the scans are numbered by the same order, so they would be exchanged in their turn.
