# 4311: Recorder killed after replace drops rows

State: open. Harm: lost. Found by the tester `operator`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

A recorder that is killed after it has followed a `--replace`, but before it has written the old job's last steps (at least 6.5 s of them, and any backlog), never records them when it is run again: 13 of 40 accepted steps are `missed` for good, and it exits 0. The load script met it by chance. On a replacement the manifest's `job_id` is overwritten and `replaced_id` is not set (recording/keeper.py:310), so the next recorder does not look for the old job (cli/submit.py:212) and releases it. 0.6.0 has it too.

## Fix

None has landed.

## Test

`tests/known/cases/operator/recorder_killed_after_replace_drops_rows.py`, as an expected failure.
