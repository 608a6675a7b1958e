# 4134: Replaced job calls the run aborted

State: open. Harm: promise. Found by the tester `clients`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

A dict's job that is being replaced as the ranks redistribute ends with `ending == "aborted"` ("cannot be compiled again ... submit it as a recipe"), though nothing failed and the run closes cleanly. `open` marks every dict that did not become a recipe as left behind, also a replaced one (scheduler/jobs/registry.py:134). The tester `record` found it too.

## Fix

None has landed.

## Test

`tests/known/cases/clients/replaced_job_calls_the_run_aborted.py`, as an expected failure.
