# 4303: A damaged backup keeps live states from being saved anywhere

State: fixed. Harm: lost. Found by the tester of the part `backup`, a model.

## How it showed

Once the `states.json` of a job's last backup was truncated or purged, a save to another directory raised, and the job was refused for its next run.

## Cause

Every save and every compile read the previous directory first, and failed with it.

## Fix

A save goes on without an earlier directory that it cannot read, and says what it leaves out. It checks each state before it copies it. A job whose states the workers hold is compiled without its directory, after the usual 20 s for a failing disk. One that holds none is still refused, since the list is then all that there is.

## Test

`test_a_damaged_backup_stops_neither_the_next_run_nor_the_next_save` in `tests/cluster/campaign/test_failed_saves.py`.

## Cost

A state that is copied is read twice. Older checkpoints stay behind in the damaged directory.

## What did not work

Nothing else was tried.
