# 4209: State goes on after its input changed

State: open. Harm: wrong. Found by the tester `leads`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

A gain goes from 1 to 100 between two batch jobs, and the sum goes on with both: `ok` 306, `since=0`, no `reason` at the restart. All seven ways show: one number in a 512 MiB table (executor/reads/fingerprints.py:108), a file that a `child` program reads, the `date`, a dangling `link`, a group's `package` that is edited and given a new version, the last of 1,100 files (`many`, protocol/restarts/reads.py:19), and a file that once `changed` during a run. Only the last two gave a warning, once, in the run before. The manual counts the date, and a file that changes during a run, as data, so those two are no bugs.

## Fix

None has landed.

## Test

`tests/known/cases/leads/state_goes_on_after_its_input_changed.py`, as an expected failure.
