# Getting a placement to every worker

## Problem

The scheduler was quiet for a step, but not for an event. It sent every worker each placement and each document, and every worker sent its
placement back at a seal. All of these grow with the ranks, so the bytes grew with ranks times workers. From 256 ranks on 16 workers to
1,024 on 64, a submit went from 0.56 to 7.3 MB, and a failover from 0.13 to 1.6 MB.

## Options

| Option | Outcome |
|---|---|
| Send each worker the difference from its last placement | Not built. Workers are named by their place in a list, so the loss of one renumbers most ranks' primaries. And a new job's document has nothing to differ from. |
| Send `Install` down the relay tree | Not built. A worker behind a bad link would never start the epoch, so it could not accuse anybody, and the blame for a cut would rest on one side's word. Amendments and seals would also travel by different paths, and could overtake each other. |
| Tell workers the version, and have them pull the latest placement from a peer | Not built. A worker could then skip a revision, and start an epoch with a job that is already being cancelled, whose keeper would never report. |
| **Replace a large message by a redirect, in its place on the scheduler's link** (45f3254) | Chosen. The worker holds back later messages until it has pulled that one from a peer, so the rest of it sees the same messages in the same order as before. |

A seal does not wait behind a download: it discards it, as a lost link would. A worker whose peer is silent for 0.8 s asks the scheduler, so a
fault costs bytes and never an epoch. The first 16 workers are served directly, which makes one hop enough for 272.

A seal lists the placements that the scheduler has seen, and a report leaves those out. A new scheduler has seen none, so it gets whole
placements only from the workers that it seals before the first of them has answered.

## Result

| Ranks, workers | Submit, before | After | Failover, before | After |
|---|---|---|---|---|
| 256, 16 | 564 kB | 564 kB | 126 kB | 75 kB |
| 1,024, 64 | 7,291 kB | 1,958 kB | 1,632 kB | 263 kB |

With 4,096 ranks on 256 workers, a failover takes 0.91 MB, a new worker as much, and a restart of the scheduler 1.11 MB.

Most clusters in the simulator are too small to have a tree, so a test runs the seeded faults with the workers in a chain. 800 seeds passed that way.

## Hundreds of analyses

A job of 500 analyses got a healthy worker evicted. We blamed two costs that grew with the square of the executors: a scan of all processes for
each one that was starting, and a search for the cheapest for each one on every tick. Mending both changed nothing. A profile then showed
32 threads starting processes at once, each polling all earlier children, while the event loop waited for the GIL. With one such thread the
job ran with no eviction and no skip, where it had skipped 24 of 80 steps.

## Later

Placements now travel as [differences](differences.md), and a report never has more than a placement's heading.
