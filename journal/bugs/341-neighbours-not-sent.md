# 341: Some modules of the recipe's folder are not sent

State: fixed. Harm: promise. Found by the operator's tester.

## How it showed

A recipe was refused if it imported a neighbour inside `analyses`, or from a subfolder without `__init__.py`.

## Cause

Only modules that were loaded by then, directly in the folder, were sent.

## Fix

The imports are read from the texts. Neighbours at any depth go as [texts](316-helper-edit-mixes-at-failover.md), and the folder's own modules and packages still go by value if they have run.

## Test

`test_a_neighbour_in_a_subfolder_is_sent_and_an_edit_of_it_is_no_rerun` in `tests/cluster/campaign/test_own_code.py`.

## Cost

The recipe grows by those texts.

## What did not work

Sending texts alone would lose a value that the recipe has set in a neighbour, and a reader of the results would need the module for its classes.
