# 8611: `FirstStep` is ignored for a process' second run

State: partly fixed. Harm: wrong. Found by the tester of clients and connectors, a model.

## How it showed

After steps 0 to 7 a code rolled back and reopened with `FirstStep=5`. Its steps arrived as 8 to 10, without their states.

## Cause

The number at which the last run had ended always won.

## Fix

A `FirstStep` that has changed, and is not the next step anyway, ends the present run and begins one at that step. That holds with a file for each step too.

A second rollback to the same step leaves the parameter unchanged, as a file that goes on does. So once a program has changed `FirstStep`, a file that repeats the last value aborts the analysis and says why (`native/engine/files.py`). An append is exempt until the program has jumped ([11550](11550-the-engine-refuses-appends-to-a-numbered-file.md)).

## What stays open

A program that has never changed `FirstStep` may roll back to that very step. It makes the calls of a code with a file for each step and a fixed settings file, which 0.8.0's manual allows, so no rule can refuse it. The same holds for a first rollback to the `FirstStep` of the file that it appends to.

## Test

`test_a_new_first_step_is_believed` and `test_a_program_that_changes_its_first_step_is_refused_if_it_repeats_one` in `tests/cluster/engine/test_engine_outputs.py`.
`test_a_rollback_to_a_first_step_that_has_never_changed_is_believed` there shows what is left, and is an expected failure.

## Cost

A code that rolls back once, and then opens further files, must give each its `FirstStep`. One that tries again and again from the same step, in one file for each try, has no analysis from its second rollback on.

## What did not work

All of these were rejected on paper. A time that goes back would show a rollback, but only rank 0 need have the time, and the ranks cannot ask each other.
Believing every repeated value would send a code that has rolled back once to that step in each later file. Deleting the parameter from the program's IO would show whether it is set again, but a code may well set all its parameters anew for each file.
