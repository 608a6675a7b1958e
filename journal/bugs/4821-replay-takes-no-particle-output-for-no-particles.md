# 4821: Replay takes no particle output for no particles

State: fixed. Harm: wrong. Found by the tester `physicist`, a model.

## How it showed

FBPIC's output with particles on every fourth iteration gave `ok` counts of 0 on the others, and a time average of 25 for 100.

## Cause

A species that an iteration lacked counted as empty, and a test demanded that.

## Fix

Reading it there is an error, as it is for a mesh. A job that does not read it is not affected. A moving mesh is refused if an iteration does not say where its window is.

## Test

`test_a_species_that_was_not_written_is_not_empty_and_spoils_no_mesh` in `tests/unit/client/test_saved_openpmd.py`.

## Cost

A code that leaves an empty species out can no longer have it replayed. The file cannot show which of the two is meant.
