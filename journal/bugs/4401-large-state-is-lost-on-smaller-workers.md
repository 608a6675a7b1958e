# 4401: Large state is lost on smaller workers

State: open. Harm: lost. Found by the tester `backup`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

No fault. A whole saved state of 320 MB from one rank starts afresh on 24 ranks and 12 workers, at the 462 MB for which `plan --keep` says "goes on from its state". The recorder says nothing, the `warmup` rows have no `reason`, and the first word comes 40 steps later. Each worker's helper reads the whole old chunk (campaign/files.py:231), which the plan does not count, and its death for memory is taken for a damaged file (worker/execution/helpers.py:204). It held on 8 workers of 846 MB.

## Fix

None has landed.

## Test

`tests/known/cases/backup/large_state_is_lost_on_smaller_workers.py`, as an expected failure.
