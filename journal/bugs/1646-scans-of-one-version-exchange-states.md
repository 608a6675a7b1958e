# 1646: Two scans of one version exchange their states

State: fixed. Harm: wrong. Found by the third tester of the operator's tools.

## How it showed

Two lines that each made a scan with `version=1` changed places. The result was 9,900 for 18,810, as `ok` and with no reason. 0.5.0 has it too.

## Cause

States go by the order of their calls, and the version hides everything else from the digest.

## Fix

The signature also has digests of each such call and of its input. If one of them has moved to another's place, the analysis starts afresh and says why, as it already did with two versions or none. The old state stays.

States of 0.5.0 lack those digests. Nor can it be seen if the functions and the inputs of both scans change in the same edit.

## Test

`test_scans_of_one_version_never_exchange_their_states` in `tests/unit/campaign/test_identity.py`.

## Cost

A field in the saved signature.

## What did not work

Handing each scan its own state in the new order was rejected on paper. The lags that feed the scans are numbered by the same order, so they would be exchanged in their turn.
