# 522: `nbytes` understates what is sent

State: open. Harm: promise. Found by the clients' tester.

## How it showed

Four alerts with contracts of 40 bytes each made a rank send 8 MB. A lag of three steps over half of a field added half to what the receipt said.

## Cause

An array gets three summaries, and a further alert gets the elements, which its own contract cannot know. And `nbytes` counts each element once, though some pipelines get a second copy.

## Fix

None. `statistics().sent_bytes` has what a rank has really sent.

## Test

`test_nbytes_counts_a_lagging_pipelines_own_copy` in `tests/unit/bridge/test_tiles.py` is expected to fail.

## What did not work

Making a receipt count every tile is one line, and was tried. It failed five tests that check a contract by its exact count of elements, and the checker of the promises does the same.
Those would have had to accept a range, which is weaker. It would not have mended the four alerts' contracts either.
