# 4220: Edit does not reset a state

State: open. Harm: wrong. Found by the tester `operator`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

A sum mixes two definitions, `ok`, since 0, with no `reason`, (a) after the edit `PROBE = [1, 2]` to `PROBE = (1, 2)`, which turns two rows into one cell (lists and tuples share a digest, campaign/identity/digests.py:149), and (b) after a `local.py` appears that a step had looked for with `os.path.exists` (every `.py` path is dropped, executor/reads/subjects.py:94; a relative of 2625). 730 and 10045 for fresh sums of 10 and 10000. 0.6.0 has it too.

## Fix

None has landed.

## Test

`tests/known/cases/operator/edit_does_not_reset_a_state.py`, as an expected failure.
