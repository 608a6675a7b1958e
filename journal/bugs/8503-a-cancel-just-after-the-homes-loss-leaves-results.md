# 8503: A cancel just after the home's loss leaves results unrecorded

State: fixed. Harm: lost. Found by the tester of the pool, a model.

## How it showed

Steps 15 to 50 were accepted before a cancel, and never reached the directory, since the job was cancelled in the 10 s without a home.

## Cause

A home started recorders only for jobs that were not cancelled.

## Fix

A cluster's folder keeps each job that it was given, whole. Once a kept one is cancelled and has no recorder, the home starts one that only writes the rest, and then leaves word that it has. The member holds its place until then.

## Test

`test_a_cancelled_job_is_recorded_to_its_end_without_its_home_and_then_frees_the_place` in `tests/cluster/pool/test_troubles.py`.

## Cost

Each cancel of a kept job starts one short process for each member that has a cluster. As on any cluster, a cancelled job's results give way first if the workers run out of room for results.
