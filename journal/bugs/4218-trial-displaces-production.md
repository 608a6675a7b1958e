# 4218: Trial displaces production

State: open. Harm: wrong. Found by the tester `operator`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

After a 3-step trial from an old checkpoint (10), which closes under the recorder's eyes, the production restart at 40 follows the trial: 3159 for 861, with the trial's steps in the sum, and 27 good rows turn `missed`. A launch from 10 that puts no step at all does the same (argument `empty`: 126, and 30 rows). Only the first row has a `reason`, and it names no state to adopt. campaigns.md says that a run which reached N goes before one that did not, and the production run's time leads exactly to 40. The rolled-back run is only a long shot, and the fix of 2583 restores only `candidates` (protocol/state/parents.py:66). Bug 310's entry admits this cost, but the manual now promises the opposite and known-issues.md lacks it.

## Fix

None has landed.

## Test

`tests/known/cases/operator/trial_displaces_production.py`, as an expected failure.
