# 8518: An edit from another processor resets a member's state

State: fixed. Harm: lost. Found by the tester of the pool, a model.

## How it showed

Only a threshold was edited, and submitted from another kind of processor. `plan` said that the average would go on. In the pool it started afresh.

## Cause

`submit` loaded a pool's recipe without its directory, so no earlier text was run to compare with.

## Fix

It passes the directory, and for a scan's directory the loader takes the texts of all its members.

## Test

`test_a_submit_judges_an_edit_by_the_texts_that_the_members_have_had` in `tests/cluster/pool/test_troubles.py`.

## Cost

A submit reads two small files for each recorded member.
