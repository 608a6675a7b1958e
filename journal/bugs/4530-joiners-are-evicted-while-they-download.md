# 4530: Joiners are evicted while they download

State: open. Harm: promise. Found by the tester `core`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

Workers that join while a large recipe runs are evicted as "silent" as they download it, and start the download again. With a table of 150 MB in the recipe (allowed at `--memory-limit 4GB`), links of 1 Gbit/s and 8 joiners, there were 32 evictions in 70 s with no fault, and only 2 to 4 of 10 workers served at the end. The next seal waits behind the document on the same link, its report is due in 0.8 s (scheduler/recovery/sealing.py:86), and the scheduler then hangs up (scheduler/regrouping.py:30).

## Fix

None has landed.

## Test

`tests/known/cases/core/joiners_are_evicted_while_they_download.py`, as an expected failure.
