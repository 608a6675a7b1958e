# 4119: Stream and table end at redistribute

State: open. Harm: wrong. Found by the tester `record`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

No fault. While a second simulation waits for its turn, a redistribution of the first makes readers take the run for ended. A recipe's `to_pandas()`, which should read to the end of the run, returns a table that stops at step 9 to 39 of 59 (7 of 7), and a stream's loop ends as if the run were over (5 of 7). Neither gives an error. Until the ranks are present in the new leg, the scheduler reports no open run if any other launch is in a lobby (scheduler/overview.py:31), and the clients take that for the end (client/recipes/runs.py:59, client/captures/stream.py:70). The tester `clients` found it too.

## Fix

None has landed.

## Test

`tests/known/cases/record/stream_and_table_end_at_redistribute.py`, as an expected failure.
