# 4103: Job vanishes at redistribution

State: fixed. Harm: lost. Found by the tester `clients`, a model.

## How it showed

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

`submit` returns a dict's job while one rank has called `redistribute` and another is 6 s behind, and the job then vanishes: 0 results for 90 accepted steps, it is not in `client.jobs()`, and nobody is told. `submit` answers after 3 s although the job has not started (scheduler/jobs/requests.py:154), and `end_leg` discards every unstarted job, but only recipes are made again (scheduler/jobs/recipes.py:301). 0.6.0 has no `redistribute`.

## Cause

A leg's end discarded the unstarted jobs before it turned dicts into recipes.

## Fix

Rule 2 of [one record for each job](../one-record-for-each-job.md): the handover comes first, and takes unstarted jobs too. An open `Submit` is answered from the chain.

## Test

`test_a_dict_that_comes_while_only_some_ranks_have_redistributed_starts_in_the_next_leg` in `tests/cluster/client/test_legs.py`.

## Cost

See the design's entry.
