# 11550: The engine refuses a program that numbers its files rightly, and appends to them

State: fixed. Harm: stops. Found by the tester of the last fixes, a model. The bug was never released.

## How it showed

A program began a file at every third step, set `FirstStep` to that step, and reopened the file for each step. 0.8.0 numbered all steps rightly, but now the analysis was aborted at step 4.

## Cause

The fix of 8611 refused any opening that repeated a `FirstStep`, once the program had changed that parameter at all.

## Fix

An append to a known file goes on, unless some file has stated a step that was not the next one.

## Test

`test_an_append_repeats_its_files_first_step_unless_the_program_has_gone_back` in `tests/cluster/engine/test_engine_outputs.py`.

## Cost

A program's first rollback is missed if it appends, and goes back to that very file's `FirstStep`. That belongs to 8611.
A new file that repeats a changed `FirstStep` is still refused, though 0.8.0 took it for the next step. It makes the same calls as a rollback, and `UPGRADING.md` has the step.
