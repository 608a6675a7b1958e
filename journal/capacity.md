# Placement by measured capacity

The scheduler's rule below has since been [replaced](stragglers.md). The test of the link remains.

## Problem

Every step needs every worker, so the slowest one sets the pace. In 0.3.0, with 48 MB pieces and one of 16 links capped at half of its need,
17 of 36 steps were accepted, the alert came after 30 s, and the reason given was `late offer`. The other 15 workers had room to spare.

## What to measure

| Option | Outcome |
|---|---|
| The rate at which pieces arrive | Not built alone. It cannot tell a worker's link from its ranks' links, and a worker whose ranks are on one machine sees no difference at all. A relieved worker's few pieces would never show its recovery. |
| That, with a trial move that is undone if it does not help | Not built. Each trial is two epochs, and a failed one costs skips. |
| **That, and a 0.3 s test of the link when pieces are slower than they used to be** (5481b7a) | A link capped at 76.8 MB/s read 76.8 to 84. Uncapped ones read 365 to 584 while their ranks sent 177 to 384. With one rank machine's link capped, no rank moved. |

Capacity found this way does not depend on the placement, which is what keeps it from oscillating. The rest is damping: a median of three
windows, a dead band from 0.75 to 1.4, and a rest that triples with each relapse.

For cores we first counted the wall time of an executor's tasks (5481b7a). A job that only slept on rank 0's piece then had each of three workers
relieved in turn, and its skips were blamed on their cores. Now only time on a core, or waiting for one, counts (3359e4b). A rank whose tasks truly cost more
still looks like a slow worker. So if the trouble turns up at another worker straight after a move, no rank moves because of cores for two minutes, and then for longer.

## What failed

| Guess | What happened | Now |
|---|---|---|
| Workers' figures for a step arrive together. | When all links slowed at once, the first worker to report was relieved. | A change must be called for throughout a second. |
| Windows of 3.7 s, in place of 4, would then keep them in step. | On full links they still drifted a step apart, with the same result. | A worker is compared with the others' latest window, if that is worse than their median. |
| A link needs a new test only when pieces slow down. | After a cap on all links was lifted, the old tests stood. Four workers with slow ranks were relieved for nothing. | It is also tested when pieces outrun the last test, and every fourth window while they seem to fill it. |
| Damping each worker damps the cluster. | Among 256 workers on noisy links some always read 0.6 to 0.75, and there were 13 moves in 300 s. | While all have headroom, the fourth move waits a minute, and later ones up to half an hour. That has run only in the simulator. |
| There is a moment when no step is in progress. | At true size a step took 5.3 s from its first put to its commit. The move gave up waiting after two periods, just before a commit, and cost a skip. | It goes just after a commit. |
| A change may always wait for that. | In a storm of evictions nothing commits, and a simulated one had an eviction more. | It waits only while commits are coming. |
| A former primary should hand its pieces on. | By arithmetic, 12 ranks' backlog would have gone twice through the slow link: 4.6 GB, or a minute. | It drops those that their ranks still hold. |

## Cost

A relieved worker's tests take up to 0.3 s of its link in each window. A tally names eight slow workers at most, and leaves them out while they are unchanged.
A move is an epoch, so it sends every worker a placement: 1.9 MB in all at a quarter of Halden. There, on links that varied by a factor of three,
one worker in a run of 20 steps was relieved for 22 s for no lasting reason.

`python -m benchmarks.uneven` is the copy on one machine: six workers, 2 s steps, a calm alert of 1.07 s, and 40 s of trouble.

| Trouble | Moves | Skips | The alert afterwards (s) |
|---|---|---|---|
| One link at half of its need | 8 ranks to 2 after 10 s, and back 9 s after its end | 1 | 1.33 |
| One worker's executors share a core with 12 busy processes | 8 ranks to 2 after 13 s, and back 12 s after its end | 2 | 1.30 |
| One rank machine's link at half of its need | None | 10 of 20 | 12 |
| Every link at three quarters of its need | None | 5 of 20 | 9 |

## A simpler rule, which lost

The controller is over 500 lines. The alternative needs no link test and no measured speed: only while the slowest worker takes longer than a step,
and gets through at most 0.7 of what the others do, halve its share for a term of 20 s that triples each time (f4395ed). We expected it to cost a
skip or two more, and to be worth that. Both ran `benchmarks.uneven` on one busy machine, the first three rows side by side and the last in turn.

| Trouble | Measured capacity | Halving |
|---|---|---|
| One link at half of its need | 1 skip, one move, and the ranks back 17 s after the end | 2 skips, two moves, and back 42 s after the end |
| One rank machine's link at half of its need | 10 skips, no move, and the reason names the ranks | 11 skips, six futile moves, and the reason names an innocent worker |
| Every link at three quarters of its need | 5 skips, no move, and the reason names the links | 5 skips, and one move after the trouble had ended |
| One worker's core is crowded | 1 and 1 skips | 4 skips, in one run |

Halving takes a measurement of about 10 s for each step down, and cannot tell a slow sender from a slow worker. So the measured capacity stays.

One run spoke against it. With both clusters' crowded workers on the same core by mistake, and a load of 35 on 32 cores, it read most workers as slow,
and left one with 25 of 48 ranks for 20 s: 14 skips, against 9 for halving. Under a flood it also moved ranks between identical workers.
Both come from trusting small differences while everybody is busy. While most workers have no headroom, one now has to be twice as slow as the rest.

## Overlapping the transfer

A store reads three large pieces at a time, so that tasks can start on the first. It used to let all in at once if none was completed within a tick,
which on any link below 480 MB/s was always. It now lets more in only while the link is under three quarters of its measured capacity. With 16 pieces of 6 MB
through 400 Mbit/s, and 1 s of tasks, a result took 2.48 s against 2.68 s with all read at once (one run each). The transfer alone takes 1.9 s. The kernel's
buffers take in several MB of a piece that is held, so small pieces gain the least. At true size the difference was lost in the noise: 4.0 s before, and 3.6 and 4.0 s after.

## A failover is not local

Survivors run the tasks of uncommitted steps again. We weighed having executors keep their values across an epoch, and did not build it.

- At true size the busiest executor takes 1 to 2 s over a step. That runs while the lost worker's ranks send their last two steps again, which takes about 4 s.
- A task may draw random numbers. A kept value is then safe only if all that was derived from the same draw is kept too. That leaves the tasks that
  depend on no state and no other home, and so leaves out most of a POD, the one analysis for which it would pay.
- The values would have to be copied on every step, since later tasks may overwrite them.

It becomes worth building if an analysis that takes most of a step's time skips across a failover.
