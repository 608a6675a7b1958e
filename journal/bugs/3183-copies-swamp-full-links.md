# 3183: Second copies and needless moves halved what full links carried

State: fixed. Harm: promise.

## How it showed

Six workers' links carried 70% of what 96 ranks put, behind queues of 2 s. One analysis of four kept a state on every worker. Only 8 steps of 31 were analysed, on links that were busy throughout.

[Who serves](../who-serves.md) reports 18 of 31 for such a case, so this looked like a regression. But four older commits, back to the one that added that page, got 4 to 11. Why that figure did not repeat is not known. These runs had a load of 60 to 170 on 32 cores.

## Cause

The states crossed the full links, so their analysis spent over 8 s on a step that the others had finished. That looks like the start of a hang, and the ranks then have second copies made to free their buffers.
Those doubled the traffic, and so kept the analysis late.

Also, a worker whose tasks took five times as long as the others' was relieved, although it kept up. Moving its pieces and states over those links took most of a minute.

## Fix

While the links are what delays an analysis, it does not count as lingering. While any link is full, a worker that keeps up is not relieved.

| Each figure is one run | Steps analysed | With a worker killed |
|---|---|---|
| Before | 8 of 31, 8 of 32 | 11 of 32 |
| Before, without the analysis that has states | 17 of 32 | |
| No lingering on full links | 16 of 32 | |
| Both rules | 18 of 32, 18 of 32 | 13 of 32 |

The links could carry the pieces of 22 steps if they carried nothing else. The states come on top of that, and were not measured.

## Test

The two tests on full links in `tests/simulated/placement/test_capacity.py`.
