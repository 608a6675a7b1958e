# Where a store's time goes, and what is left of the pause

It goes on from [pump.md](pump.md). The quiet host is a Zen 3, and the busy one a Zen 5 of which we had four cores.

## The account

This is `benchmarks.target` on the quiet host, with [shorter digests](short-digests.md). A step brings 2.45 GB, and the time average sends each byte on to a standby.

| CPU seconds a step | Three runs | The floor, by [the rig](receiving.c) |
|---|---|---|
| The pump, which receives every byte twice | 2.6, 2.4, 2.2 | 1.5 |
| The thread that sends the second copies | 1.0, 1.0, 0.9 | 0.25 |
| The rest of the stores, mostly their Python | 2.9, 2.7, 2.6 | |
| The executors | 5.5, 5.2, 5.0 | |

So the goal of 8 needs nearly all of the Python gone, and a cheaper engine too. The rig has huge pages. On the busy machine only 64 MB of a store's gigabyte had them, which is the likely gap of both threads.

We sampled the main thread by its own CPU clock, since `py-spy` counts the waits for a core too.

| Share of the main thread, before the changes below | The target, 32 ranks a worker | The second mix, 64 small ranks a worker |
|---|---|---|
| Reading links, and handing them to the pump | 27% | 31% |
| Choosing buffers | 7% | 7% |
| Handling messages | 25% | 23% |
| Commits, reports and answers | 16% | 12% |
| Writing | 12% | 15% |
| Ticks | 9% | 9% |

No function but the write has over 6%.

## What changed

1. **One read for a rank's small tiles.** A link read 16 kB at a time, and each larger body took several reads and turns. Now all links read into one inbox of 512 kB, and C checks every body that has come whole.
   A link whose last body was over 256 kB still reads 16 kB, since the pump saves a copy there.
2. **Less for each tile and commit.** A generic alias was built for each tile, and each commit counted all ranks' votes again. Tiles and timestamps also leave before the progress report is built.

The two ran together against their parent, in turns on the quiet host: `benchmarks.wide --ranks 256 --cells 8 8 64 --steps 10 --period 0.7`. Every answer was right.

| | Before | After |
|---|---|---|
| The stores' CPU seconds a step | 0.41, 0.30, 0.35 | 0.31, 0.30, 0.27 |
| The workers' | 0.75, 0.56, 0.62 | 0.61, 0.59, 0.54 |
| Alert, ms | 62, 61, 64 | 49, 51, 45 |
| Last result, ms | 139, 104, 118 | 118, 117, 113 |
| The ranks' CPU seconds, with their barrier's polling | 0.38, 0.35, 0.49 | 0.58, 0.52, 0.46 |

Only the alert's gain is clearly beyond the noise. We have not traced the ranks' figure, and changed nothing on their side. Alone, the first change took the stores from 0.182 to 0.161 s, in one pair of runs of half that size on the busy machine.

## The pause

These are medians of shape S on the quiet host, in ms. The first five rows are from before the changes above.

| Summaries and elements leave after | Stall | Alert | Last result |
|---|---|---|---|
| 3 and 12 | 0.60, 0.62 | 7.8, 8.3 | 35, 33 |
| 3 and 3 | 0.65, 0.59 | 19, 18 | 28, 28 |
| The same, with [longer time slices](longer-slices.patch) for the pump and the costly engine | 0.62, 0.56 | 17, 18 | 26, 29 |
| The same, and the pump nicer by 8 | 0.68, 0.55 | 16, 15 | 27, 27 |
| 1 and 1, with both | 1.2, 1.3 | 13, 11 | 23, 22 |
| **3 and 12** | 0.49, 0.52, 0.44 | 8.1, 7.4, 7.7 | 33, 32, 34 |
| 3 and 9 | 0.48, 0.47, 0.55 | 8.2, 7.2, 8.6 | 32, 30, 31 |
| 3 and 7 | 0.53, 0.45, 0.41 | 17, 15, 17 | 30, 28, 30 |

The pause stays. At 9 ms it gains 2 ms, right beside the point where the alert doubles. No pause at all would still miss the goal of 13 ms by 9, and doubles the stall.
A worker takes about 40 ms of CPU time for a step and the idle time after it, on two cores.

A pause that ends when the worker has dealt with its own summaries would end at about 6 ms, by our estimate, and so on the wrong side. The alert then still has to pass the coordinator and its standby. So we did not build it.
We guessed that the alert waits for a core, but the time slices gain only 1 to 3 ms. More likely each of its hops waits while the loop takes 16 tiles in one turn. A loop that takes one tile in each turn is untried.

## What did not help, or was not built

| Idea | Result |
|---|---|
| Huge pages for the store's own heap | 18 of its 42 MB got them. Against a second store in the same run it took 0.97 and 1.01, where it had taken 1.00 and 1.02. |
| Far larger batches | With a sleep of 16 ms after each flush there were a fifth as many flushes, and the main thread took 120 to 150 ms a second against 170 to 225. We had guessed that cold caches were most of its cost. |
| One frame for all of a rank's tiles | Not built. One read now brings them anyway. What is left for each tile is its buffer and its item, which must stay apart, since their leases end at different times. |
| Computing a saved mean straight into the store | Not built. The second write is 5% of the engine, and changing the protection would take back a quarter of that, before the cold write itself. |
| [Timing small pages too](timed-small-pages.patch), before huge ones are given up | Built, and not taken. The rule assumes 2 ms for them, which is too little if a host must supply them. The run that was to time it did not start, on either commit. |
