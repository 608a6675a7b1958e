# 4119: Stream and table end at redistribute

State: fixed. Harm: wrong. Found by the tester `record`, a model.

## How it showed

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

No fault. While a second simulation waits for its turn, a redistribution of the first makes readers take the run for ended. A recipe's `to_pandas()`, which should read to the end of the run, returns a table that stops at step 9 to 39 of 59 (7 of 7), and a stream's loop ends as if the run were over (5 of 7). Neither gives an error. Until the ranks are present in the new leg, the scheduler reports no open run if any other launch is in a lobby (scheduler/overview.py:31), and the clients take that for the end (client/recipes/runs.py:59, client/captures/stream.py:70). The tester `clients` found it too.

## Cause

Readers took "no run is open to new jobs" for "the run has ended".

## Fix

Rules 3 and 5 of [one record for each job](../one-record-for-each-job.md): they ask only the chain.

## Test

`test_a_table_reaches_the_end_of_its_run_while_another_simulation_waits` in `tests/cluster/client/test_legs.py`.

## Cost

See the design's entry.
