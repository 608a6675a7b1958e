# 4615: Write inside map is dropped

State: open. Harm: wrong. Found by the tester `leads`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

Five functions under `map` give another answer than NumPy, as `ok`: `out=a[0]` 66 for 120, `a.real[0] = 5` 66 for 80, a slice written and used beside its array 67.5 for 45.5, a slice taken before a write 66 for 60, and a 0-d operand that is changed afterwards 132 for 66. The tracer refuses only writes whose outcome is unused (graph/dask/lost_writes.py:27).

## Fix

None has landed.

## Test

`tests/known/cases/leads/write_inside_map_is_dropped.py`, as an expected failure.
