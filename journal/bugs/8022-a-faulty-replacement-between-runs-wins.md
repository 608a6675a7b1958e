# 8022: A replacement that raises wins if it comes between two runs

State: fixed. Harm: stops. Found by the reader of the journal, a model.

## How it showed

The next run had no analysis at all.

## Cause

A proposal took over at once if no run was open.

## Fix

It now has to start first, if the old recipe worked in its last run and has the same line and directory. Otherwise there is nothing to fall back on, and it takes over at once. A command with another directory must not get the old one's job.
That holds on a new cluster too ([9403](9403-new-cluster-promotes-an-untried-replacement.md)).

## Test

The two tests of replacements in `tests/cluster/campaign/test_between_runs.py`.

## Cost

The old job's readers end only when the next run begins. After a refusal the old recipe is compiled within the same 30 s.
