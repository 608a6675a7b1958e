# 1645: One failed read costs a whole batch job

State: fixed. Harm: lost. Found by the third tester of the operator's tools.

## How it showed

One `open` of `states.json` failed with `ESTALE` as a batch job started. The recorder exited 1, and every step of that job was left out of the states: 635 for 1225. On a state's `.npz` file, it started that state afresh for the rest of the chain.

## Cause

Writes were tried again after such faults, but the reads at a run's start were not. The command raised, the compiling worker refused the recipe, and the resuming worker called the state unreadable.

## Fix

The list of states is read again for as long as the disk fails, and in `Client.submit` up to the client's timeout. A state's files are tried for 20 s, since a bad block must not hold up the job's other analyses for good.
`zipfile` reports a failed read of an archive's end as a damaged archive, so that error is turned back into the disk's.

## Test

`tests/unit/campaign/test_failing_reads.py`. The tester's three cases pass.

## Cost

A state on a bad block delays its job by 20 s. After an outage of over 20 s that spares `states.json`, a state still starts afresh, and says so.

## What did not work

Nothing else was tried.
