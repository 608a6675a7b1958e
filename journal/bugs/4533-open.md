# 4533: A large job that starts costs a higher alert steps

State: partly fixed. Harm: promise. Found by a model that tested or read `b4ebbfcf`.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

A large job that starts can cost a top-priority alert steps: six in 1 of 16 submits (journal/ledger.md:153), and 7 s for a recipe of 60 MB on links of 1 Gbit/s (scheduler/broadcast.py:62), which the tester `core` saw once.

## Fix

A new job's document never shares a link with the run states. The root of the relay tree fetches it from the scheduler on a further link, and run states overtake whatever waits for a download.
They may, since a run state names a job only once every worker has it.

**What is left** are the six steps in 1 of 16 submits, which came from page faults on the ranks. That cause is a suspicion, and a later attempt did not repeat them.
An alert with a step every 4 ms, whose promises last a quarter of a second, skipped none of 4,046 steps in four runs while a lower job of 190 MB a rank began. The machine was busy.
Faulting the buffers in on another thread would be a small change, since long tasks have one already. It was not made: nothing shows a gain, and a rank that can start no thread would then get no buffers.

## Test

`test_a_lower_job_whose_document_is_long_on_its_way_costs_an_alert_no_step` in `tests/simulated/jobs/test_summaries.py`. Without the fix the offers wait 14 s behind the document.
What is left has no test, since the simulator has no page faults.

## Cost

One more handshake between the root and the scheduler for each job.
