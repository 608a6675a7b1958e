# 4102: Reader of a replacement misses steps

State: open. Harm: lost. Found by the tester `clients`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

If the ranks redistribute within 6.5 s of `submit(dict, replace=True)`, whoever follows the new job silently misses its results: steps 14 to 75 of 100 (62, all accepted and published) never come, with no `ResultsMissed`. The reader has been moved on to the step at which the job was to begin in the old leg, and starts the next leg there, although the job begins earlier in it (client/recipes/dicts.py:84, client/run_job.py:212). 0.6.0 has no `redistribute`. The tester `record` found it too.

## Fix

None has landed.

## Test

`tests/known/cases/clients/reader_of_a_replacement_misses_steps.py`, as an expected failure.
