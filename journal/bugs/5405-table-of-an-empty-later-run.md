# 5405: A table comes back empty if a waiting simulation closes just before the running one

State: open. Harm: wrong. Found by the suite.

## How it showed

`test_a_table_reaches_the_end_of_its_run_while_another_simulation_waits` once got an empty table for seven steps, with a warning that rank 0 had vanished. It then passed 40 times. In a script, the simulation that had closed still got a run without steps in 1 of 14 tries, and so it did on `b4ebbfcf`.

## Cause

By reading: the scheduler hears of the run's end before it hears that the waiting ranks have left, and forms their run. A reader that has yet to finish its table goes on into that run, which begins at step 0, and so supersedes every row.

## Fix

None was tried. The lead first gave the test one more leg, which hid the race. The reviewer of fault tests objected, and the first form is back.

## Test

That test, as an expected failure that shows by chance.
