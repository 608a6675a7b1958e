# 11009: A `submit --keep --notify` that is run again tells of a firing a second time

State: open. Harm: promise. Found by the tester of the record, a model.

## How it showed

An alert fired from step 5 on, which was told. The command was killed after step 9 and run again, and sent `fired` for step 10. It showed in 5 of 5 runs, and not without the kill.
A `watch` that starts during a firing also takes its next step for the beginning.

## Cause

`Printer.show` in `cli/watch.py` gives `Firings` only the results that are news, so the first of them has no step before it.
The directory does not note what was told. So the command cannot know whether the earlier one had sent its notice, and a repeat is safer than silence. No fix has been tried.

## Test

`notices.py lasting` in `tests/known/cases` is an expected failure.
