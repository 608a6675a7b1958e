# 9800: A test of a link runs on through an epoch, and floods it

State: fixed. Harm: stops. Found by the developer of the links, a model, in the case of [8701](8701-slow-link-evicts-living-workers.md).

## How it showed

After a machine's link had become slow, its queue of 1 s stayed full for 13 s or more, although the ranks' escaped step needed only 7. Single connections from other workers brought megabytes that nobody had granted.

## Cause

A test asks a peer for 64 MB, and was ended after 0.3 s by the step timer's tick. That tick skips the link from an epoch's end until the next epoch has reached a step. A slow link starts tests and ends epochs at the same moment, and the padding then kept the next step from being reached.

## Fix

A test ends itself (`worker/ingest/link_test.py`). In 8701's script the worst alert came after 8 and 10 s, against 13, 20 and 30 s just before.

## Test

`tests/unit/worker/test_link_test.py`.
