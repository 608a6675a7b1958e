# 4533: A large job that starts costs a higher alert steps

State: open. Harm: promise. Found by a model that tested or read `b4ebbfcf`.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

A large job that starts can cost a top-priority alert steps: six in 1 of 16 submits (journal/ledger.md:153), and 7 s for a recipe of 60 MB on links of 1 Gbit/s (scheduler/broadcast.py:62), which the tester `core` saw once.

## Fix

None has landed.

## Test

`test_a_lower_job_whose_document_is_long_on_its_way_costs_an_alert_no_step` in `tests/simulated/jobs/test_summaries.py`, as an expected failure. The offers wait 14 s behind the document, and it passes without that wait.
A wait of 7 s cost steps of 0.1 s, but none of 1 s. The six steps in 1 of 16 submits have no test, since the simulator has no page faults.
