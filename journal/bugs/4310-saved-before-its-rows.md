# 4310: Saved before its rows

State: open. Harm: lost. Found by the tester `operator`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

"Saved the states after step N" is said before that step's rows are on disk, whenever steps are over 10 s apart. No hang or backlog: steps every 15 s, a stateless analysis takes 4 s. `tailrace stop` on that message loses the row. Any reader that has waited 50 polls for its next result counts as hung, and is left out of the check (recording/keeper.py:383).

## Fix

None has landed.

## Test

`tests/known/cases/operator/saved_before_its_rows.py`, as an expected failure.
