# 8040: A worker passes its planned limit while the translator runs

State: fixed. Harm: promise. Found by CI, on unchanged source, and measured by the tester of memory, a model.

## How it showed

Seed 7 of `test_least_memory.py` passed its limit of 361 MB in 5 of 26 stories on busy cores, by up to 5%. The translator ran at every peak, so it got the blame.

## Cause

The translator kept to its 40 MiB. The store did not keep to its room. The plan reserves 88 to 91 MB for pieces, and the peaks had 112 to 131.
A trace of each buffer showed that most of those were idle, and that the store thought it had 120 MB for them, where the plan's sums give 86.

The difference is the stand-in scheduler. The store counted its 32 MiB only while it was *able*, which means that it had lately said that it could write the leadership log.
One that is starting, starved or without a log takes the same memory. So spare buffers took its room, and the limit was passed when the engine and the translator had their peaks together.

The test's sampler had a fault of its own. It added each process' part of mapped files, as of a survey that was up to 0.3 s old. That part also depends on which other processes of the machine map the same libraries.

## Fix

A stand-in counts for as long as its process runs.

The manual now says that the limit covers anonymous and shared memory. The worker always measured just those. No tolerance was added, and the plan is unchanged.

The sampler at first stopped counting file pages too. That made the tests less strict, so their reviewer restored it. With the fix, seed 7 then took 82% of its limit.

## Test

`test_a_stand_in_that_cannot_lead_yet_counts_for_its_workers_memory` in `tests/cluster/worker/test_limits.py`. The peaks of seed 7, on four shared cores:

| | Share of the limit | Pieces, MB |
|---|---|---|
| The sampler mended, alone | 97, 95, 96, 96 and 97% | 112 to 125 |
| With the fix | 86, 86, 83 and 86% | 83 in the first story |

It was not run under a real cgroup.

## Cost

None was seen. For a stand-in's first second a worker keeps 32 MiB fewer spare buffers, as it always did afterwards.

## What did not work

The tester and the review both proposed 20 MB more for the translator. That would have raised every planned limit, and left the store's mistake in place.
