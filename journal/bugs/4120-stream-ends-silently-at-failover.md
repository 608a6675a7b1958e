# 4120: Stream ends silently at failover

State: fixed. Harm: wrong. Found by the tester `record`, a model.

## How it showed

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

One fault. The scheduler's machine freezes just as a stream passes to a new leg. The reader's loop ends with no error, as if the run were over (2 to 6 of 14 readers; in the soak, 76 accepted steps before the end). A stand-in that has inherited the jobs reports no open run until its first epoch (scheduler/state_machine.py:482), and the stream takes that for the end (client/captures/stream.py:70). The moment is narrow, so the case tries up to four times.

## Cause

A stream took "no run is open to new jobs" for the run's end, as in [4119](4119-stream-and-table-end-at-redistribute.md).

## Fix

Rules 3 and 5 of [one record for each job](../one-record-for-each-job.md): it ends only where its chain does. The work on [3422](3422-a-streams-state-starts-afresh.md) had already taken that question out of the stream.

## Test

`test_a_stream_goes_on_while_the_scheduler_names_no_open_run` in `tests/cluster/client/test_legs.py`. It plants the stand-in's answer.

A reviewer, a model, had the stream end again where no run is open, and the test failed: the stream ended after step 0, so the rank waited in vain for a job.

## Cost

None.
