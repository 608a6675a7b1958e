# 4120: Stream ends silently at failover

State: open. Harm: wrong. Found by the tester `record`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

One fault. The scheduler's machine freezes just as a stream passes to a new leg. The reader's loop ends with no error, as if the run were over (2 to 6 of 14 readers; in the soak, 76 accepted steps before the end). A stand-in that has inherited the jobs reports no open run until its first epoch (scheduler/state_machine.py:482), and the stream takes that for the end (client/captures/stream.py:70). The moment is narrow, so the case tries up to four times.

## Fix

None has landed.

## Test

`tests/known/cases/record/stream_ends_silently_at_failover.py`, as an expected failure.
