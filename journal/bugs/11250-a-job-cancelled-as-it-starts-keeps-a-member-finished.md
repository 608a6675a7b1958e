# 11250: A kept job that is cancelled as it starts keeps its member `finished`

State: open. Harm: promise. Found by `tests.promises.agents`, the check of a pool's agents.

## How it showed

A job was cancelled and submitted again twice within 3 s. After its run, one of two members stayed `finished`, although all its rows and states were on disk. It should have freed its place at once.

## Cause

The home takes any job that no recorder has followed for one whose results are only in memory. A job that is cancelled before its recorder has told the scheduler of itself stays such a job, even once it is recorded to its end.
That fits the case below, but the first run's listing was not looked at.

## Fix

None was tried. The member gives its place up as soon as another one waits, so only the state's name is wrong, and a script that waits for `ended` hangs.

## Test

`tests/known/cases/job_is_cancelled_as_it_starts.py` is expected to fail.
