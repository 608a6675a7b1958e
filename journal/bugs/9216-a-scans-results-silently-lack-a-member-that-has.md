# 9216: A scan's results silently lack a member that has lost a file

State: fixed. Harm: wrong. Found by the tester of the operator's tools, a model.

## How it showed

With one member's `recording.json` gone, and another's description, `open_results` gave one of three members, and no word.

## Cause

Only members with both files were listed.

## Fix

Each folder that has results and is left out gets a warning that names it and the two files.

## Test

`test_a_table_names_the_results_that_it_leaves_out` in `tests/cluster/pool/test_troubles.py`.

## Cost

One more listing of each member's folder for a table.
