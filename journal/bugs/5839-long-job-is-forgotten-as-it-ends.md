# 5839: A long job is forgotten as soon as it ends: its results stop silently at the first leg, and a killed run counts as closed

State: fixed. Harm: lost. Found by the tester `last`, a model.

## How it showed

S9, P4, X3. The record of a soak showed it: a dict's `ending` was `closed` 23 s after its ranks' run had been aborted. In the script, a dict runs through one redistribution while 32 short recipes come and are cancelled. The rank is killed, and one more recipe comes and goes. `job.results` then gives only the first leg's 0 and 8, of five results, and ends with no error. `job.ending` is `closed`. api.md says that the cluster keeps "the last 32 that have stopped", and this job was the last but one.
It showed in the soak, and in 2 of 2 runs of the script. The control, with 3 short recipes, passes. It is no regression: f548b603 and b4ebbfcf do the same.

## Cause

From reading, there are two. `retired[:-RETAINED_CAMPAIGNS]` (scheduler/jobs/recipes.py) goes by the order of submission, so the longest job is the first to go once it ends. Replaced recipes count among the 32.
Then the client takes a dict without a campaign for one that has never been redistributed (`_has_campaign`), so its first leg's program answers for the whole job.

## Fix

A campaign stays as long as any of its programs does. Programs are already forgotten in the order in which they stopped. So that removes both causes, and the two special cases of unfinished and unrecorded programs.

The test cancels the job, and so showed a relative. While its last program was still ending, its earlier legs counted as the oldest stopped job, and went. A job now keeps its own few until all its programs are over.

## Test

`test_a_long_job_is_retained_whole_although_many_short_ones_have_come_since` in `tests/cluster/client/test_legs.py`.

## Cost

The placement can list one more retired campaign for each retained job.
