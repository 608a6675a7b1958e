# A worker's budget on a path that changes

## Problem

[Grants](grants.md) kept an alert prompt, but a lower job got half of 0.7.0's bytes on separate machines, and a twentieth once 30 ms were added ([7230](bugs/7230-grants-starve-behind-anothers-queue.md)).
[Fixed bases and longer queues](grants-on-real-links.md#trying-to-get-the-bytes-back) only traded bytes for late alerts. There were four causes.

1. The budget was the rate times 20 ms and two of TCP's *least* round trips. On any slower path, each budget gave a lower rate than the one before.
2. TCP's windows follow the same rule, and held a granted link to 128 kB for each round trip. That alone starves a path, with or without grants.
3. The rate left out the time in which the pump worked, so a busy worker's budget had no bound. And nothing evened out the workers that shared a hop.
4. A rank that waited in a queue for over 0.1 s was taken for paused, and its grant was given out again.

## The rule

The need for clocks that agree, the limit of 100 ms and the tiles' windows [have since gone](one-control.md).

`worker/ingest/budget.py` has it. A budget is 1.25 round trips of the rate, and a part of the queue.

- **The round trip is measured,** from a grant to its first byte. It counts as at least 20 ms, and as at most 100 ms more than TCP's least. A worker below 5 MB/s may add the time of 512 kB, up to half a second.
- **Only a lull can lengthen it.** A worker cannot tell a longer path from the queue of other workers. So for 0.2 s of every 2 s on the wall clock, all cut their budgets to 0.7 round trips, and that queue drains. Any quicker answer until the next lull shortens it.
- **The part of the queue is 64 kB times the rate in MB/s to the power of 0.8.** That is 64 ms at 1 MB/s, 26 at 100 and 16 at 1,000. Of two workers that wait in one queue, the slower then grows and the faster shrinks, at any scale.
- The rate is by the plain clock, over a whole budget. The pump's time is left out only to decide whether a link is calm.
- A worker that was idle starts with one round trip, since it may last have had the hop to itself.
- A granted link's window holds the whole budget. A rank counts as paused only if later grants have been used, or if nothing comes at all.

## Options

[The model](budget-model.patch) has workers behind shared first-in-first-out hops, ranks with four slots, and processes that lack a core for a while. It has no TCP.
Each cell is the share of the bytes that came without grants, and the queue's median and 95th percentile in ms. Each is one seed of 18 s, which include the dip after a delay is added.
Eight workers share a hop of 100 MB/s. The mesh has 16 workers behind eight uneven hops, with stalls of 15 ms.

| Rule | Eight workers | With 30 ms added | With 100 ms | The mesh |
|---|---|---|---|---|
| The old one | 100%, 20, 58 | 15%, 0, 0 | 4%, 0, 0 | 85%, 24, 46 |
| A fixed 130 ms | 100%, 131, 243 | 100%, 103, 217 | 94%, 31, 107 | 102%, 217, 558 |
| [Two mean delays of a lull, and a rate that falls slowly](budget-by-mean-delay.patch) | 100%, 199, 902 | 100%, 251, 535 | 94%, 178, 357 | 105%, 155, 947 |
| [A window that aims at the lull's least delay and 40 ms](budget-by-least-delay.patch) | 100%, 73, 83 | 99%, 43, 56 | 79%, 34, 120 | 95%, 81, 165 |
| The rate times 60 ms, or 1.5 least delays of a lull | 100%, 61, 544 | 97%, 28, 83 | 72%, 21, 248 | 95%, 73, 165 |
| **The rule above** | 100%, 62, 70 | 98%, 49, 58 | 90%, 65, 92 | 102%, 68, 104 |
| An earlier form of it, whose lulls add nothing | 100%, 62, 71 | 95%, 33, 40 | 11%, 0, 1 | 96%, 67, 105 |
| The same form, with lulls and 30 ms of queue at every rate | 99%, 52, 77 | 97%, 38, 68 | 85%, 51, 174 | 99%, 66, 111 |
| The rule, with 32 kB and a power of 0.9 | 100%, 48, 54 | 98%, 34, 44 | 87%, 50, 82 | 95%, 53, 87 |
| [Half of its queue, a floor of 10 ms, and twice the measured jitter](budget-with-jitter.patch) | 100%, 33, 37 | 97%, 33, 41 | 86%, 44, 78 | 95%, 54, 91 |

The patches are prototypes. The first two apply to the source before 889f305a, and the third to 6c8c430c.

- **We expected a rate that follows its peaks, as BBR's does, to ride out a longer path.** But the peaks of several workers add up to more than the hop carries. The lull then fails to drain the queue, and each lull lengthens it. Merely letting the rate rise during a lull did the same: 251 ms for eight workers.
- **The least delay is blind to a slow machine beside a fast one.** Where a worker's ranks lay on both, that window queued 1.5 s on the slow one. Counting jitter queued 0.5 s there.
- One lull in which a process lacked its core lengthened everybody's queue, to a median of 177 ms. Letting any later answer correct it gave 53 ms. Taking the least of two lulls gave 50 ms, but lost a tenth of the bytes with 100 ms added.
- The smaller queues lose on uneven paths: 81% for 93% on the mesh with 50 ms added. They would suit a very slow link better, but the larger one had been tried on separate machines.
- Limiting nothing while no higher priority shares the path was not built. Heartbeats and pulses always share it (bug 6020).
- TCP's own round trip under load was not tried. It leaves out a busy rank, and a worker sends too little on a bulk link to keep it fresh.

## On real processes

Ranks, workers and the scheduler had network namespaces of their own, on four cores of a busy machine. A relay between two TAP devices added the delay, stalls and loss a few seconds into the run.
Each cell is one run of 12 to 20 s: the link's MB/s, and the alert's median delay in seconds. "No grants" is a worker that always takes its link for calm. The runs are of 889f305a to 6c8c430c and what followed.

| The link, and its ranks | No grants | The old rule | **The new rule** |
|---|---|---|---|
| 100 MB/s, 64 ranks, 30 ms added | 90, 0.10 | 9, 0.05 | 96, 0.10 |
| 250 MB/s, 16 ranks, 30 ms added | | | 240, 0.07 |
| The same, with the old windows | | | 70, 0.06 |
| 250 MB/s, 16 ranks, 100 ms added | 24, 0.13 | | 190, 0.14 (238 after the dip) |
| 50 MB/s, 256 ranks, 100 ms added | | | 39, 0.20 (48 after the dip) |
| No cap, 16 ranks of 48 MB a second, 30 ms added | 88, 0.10 | | 737, 0.10 |
| Two workers' links of 50 MB/s, 256 ranks | 94, 1.40 | 93, 0.10 | 98, **0.27** |
| Two of 5 MB/s that queue 50 ms, 256 ranks | | 9.8, 0.09 | 10.1, **0.52** |
| Two of 75 MB/s, 32 ranks, stalls of 50 ms and 1% loss | 109, 0.17 | 93, 0.14 | 133, 0.21 |
| Two of 150 MB/s, 16 ranks, half of each core stolen | 279, 0.17 | 252, 0.13 | 260, 0.22 |
| 1 MB/s, 32 ranks, 30 ms added | | 1.0, 0.83 | 1.0, 0.16 |

An uncapped link with 256 ranks of 1.2 MB was calm from the end of its first step, as before. `tests.promises.congested` kept every promise that it judges.
[Separate machines](grants-on-real-links.md) have their own entry.

## Another program's deep queue

The tester of links, a model, put one greedy stream into a hop of 12.5 MB/s that queues 300 ms. With the limit of 100 ms, two workers that needed 4 MB/s fell behind without end, where 0.7.0 stayed 2.2 s behind.
So the limit became the longer of 100 ms and the time of 512 kB, which is what the least windows of four ranks allowed in 0.7.0. The case then stayed 2.5 s behind, in one run. The figures above are from before this change.

It costs very slow links. In the model, eight workers on 8 MB/s queue 94 ms as before, but 249 ms for 139 with stalls, and 334 for 197 with clocks that disagree. On 2 MB/s they queue 592 ms for 336.

## What is left

- **An alert is later than under the old rule where the workers' own links are the full ones.** It crosses their queues about four times, and they now hold 50 to 65 ms in place of 15. We had aimed at 0.1 s more, and got 0.17 s, or 0.43 s where a short queue dropped packets.
- A sudden 100 ms costs two or three seconds of bytes, until the next lull has measured it and the rate has grown back. By the rule, a path that is over about 130 ms slower than when its links opened still gets only about 0.8 MB in each round trip. That is less than in 0.7.0 for a worker with over six ranks.
- **Workers whose clocks disagree by over about 0.1 s take each other's queue for the path.** With eight workers and random offsets, no bytes were lost, but the queue was 132 ms for 61. The alert took 0.66 s for 0.28, and 0.89 s at worst.
- In the model, one worker whose ranks all stall together for 60 ms at a time gets 81% of the bytes, and one with ranks on a slow and a fast machine 84%.
- Copies between workers still have windows that follow TCP's least round trip.
