# 522: `nbytes` understates what is sent

State: fixed. Harm: promise. Found by the clients' tester.

## How it showed

Four alerts with contracts of 40 bytes each made a rank send 8 MB. A lag of three steps over half of a field added half to what the receipt said.

## Cause

An array gets three summaries, and a further alert gets the elements, which its own contract cannot know. And `nbytes` counted each element once, though some pipelines get a second copy.

## Fix

A receipt's `nbytes` counts every tile. In the case it is now 8,000,120 and 12,000,000, which is what `sent_bytes` grew by. It leaves out up to 63 bytes of padding between a tile's arrays, and whatever is sent again after a fault.

A contract now counts tiles too. `graph/compile/traffic.py` chooses the reductions and divides the piece by the ranks' own functions, for one rank of each kind.
That is quicker than counting each element once for every rank was: 0.23 to 0.31 s against 0.51 to 0.61 s for three analyses on 16,384 ranks.

For the four alerts no figure that is fixed at `submit` can be right, since the same job sends 40 bytes or 8 MB according to the jobs that come later.
So `job.contract` is worked out whenever it is asked for, beside the jobs that run then. Of a tile that it shares with another job, it counts the part that it reads.

A contract cannot know that a solver computes into `buffer`. It may then count a summary of 40 bytes that is not made, because the elements are sent anyway.
The status' `contract_bytes` stays that of the job alone.

## Test

`test_nbytes_counts_a_lagging_pipelines_own_copy` in `tests/unit/bridge/test_tiles.py`. The tests and the checker that compare a contract with an exact count of elements read the former figure, as `distinct_bytes`.

`test_contracts_count_what_the_ranks_cut_out` in `tests/unit/protocol/test_pushdown.py` compares random jobs' contracts with the ranks' cuts.
The last two tests in `tests/cluster/analyses/test_summaries.py` compare both cases with what real ranks send.

## Cost

Where pipelines get second copies, a receipt's `nbytes` is larger than in 0.5.0, and a contract's is larger than in 0.6.0. `job.contract` asks the scheduler each time.

## What did not work

Changing `nbytes` alone failed five tests that check a contract by its exact count of elements. They would have had to accept a range, which is weaker.
