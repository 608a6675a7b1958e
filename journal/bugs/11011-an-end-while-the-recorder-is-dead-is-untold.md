# 11011: A `submit --keep --notify` that is run again does not tell of a run that ended in between

State: open. Harm: untold. Found by the tester of the record, a model.

## How it showed

The command was killed, then the rank was killed, and the command was run again. It logged that the run was aborted, but sent no notice. It showed in 5 of 5 runs, and not without the command's kill. A run that closed in between gave no `closed` either.

## Cause

`Notices.see_status` takes every run that has ended before its first look for history. The fix of [11001](11001-a-restarted-recorder-tells-no-firing.md) covers only results. The directory does not note which ends were told. No fix has been tried.

## Test

`notices.py aborted` in `tests/known/cases` is an expected failure.
