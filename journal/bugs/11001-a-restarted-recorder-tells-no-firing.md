# 11001: A killed `submit --keep --notify` that is run again tells nothing of a firing in between

State: fixed. Harm: untold. Found by the tester of the record, a model.

## How it showed

The command was killed, an alert fired on one step, and the same command ran again, as in the Slurm script. It recorded the firing's row, but sent only `closed`. It showed in 4 of 4 runs.

## Cause

The watch took every result of a job that was there already for history.

## Fix

If the directory has recorded that job, history ends where its rows do. The watch therefore starts once the directory is open.

## Test

`test_a_recorder_that_is_run_again_tells_of_what_fired_meanwhile` in `tests/cluster/cli/test_notify.py`. The tester's script passes.

## Cost

A firing that was told just before the kill, and whose row was not yet on disk, is told again. The directory does not note what was told, so a kill between a row's write and its notice still loses that notice.
