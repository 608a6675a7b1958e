# 522: `nbytes` understates what is sent

State: partly fixed. Harm: promise. Found by the clients' tester.

## How it showed

Four alerts with contracts of 40 bytes each made a rank send 8 MB. A lag of three steps over half of a field added half to what the receipt said.

## Cause

An array gets three summaries, and a further alert gets the elements, which its own contract cannot know. And `nbytes` counted each element once, though some pipelines get a second copy.

## Fix

A receipt's `nbytes` counts every tile. In the case it is now 8,000,120 and 12,000,000, which is what `sent_bytes` grew by. It leaves out up to 63 bytes of padding between a tile's arrays, and whatever is sent again after a fault.

What remains: `contract.nbytes` counts each element once, for the job alone, so the case still fails.
For the four alerts no figure can be right. A contract is made at `submit`, and the same job sends 40 bytes or 8 MB according to the jobs that come later.
Counting the second copies among one job's own analyses is possible, and was not built: the client would have to divide every rank's piece into tiles.

## Test

`test_nbytes_counts_a_lagging_pipelines_own_copy` in `tests/unit/bridge/test_tiles.py`. The tests and the checker that compare a contract with an exact count of elements read the former figure, as `distinct_bytes`.

For what remains, `test_a_contract_counts_a_lagging_analysis_own_copy` in `tests/cluster/analyses/test_summaries.py` is expected to fail.

## Cost

Where pipelines get second copies, a receipt's `nbytes` is larger than in 0.5.0.

## What did not work

Changing `nbytes` alone failed five tests that check a contract by its exact count of elements. They would have had to accept a range, which is weaker.
