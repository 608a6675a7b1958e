# Ranks join through workers, and arrays share one decomposition

## The problem

In 0.6.0 every rank kept a link to the scheduler until it had reached its primary. With scripted ranks, forming a run cost the scheduler 3.4 s of CPU at 4,096 ranks
and 30 to 47 s at 16,384, and at 65,536 it ran out of descriptors. Each array also had a Python object for each rank's box, so 50 arrays blocked its loop for 85 s at that size.

## How a rank finds a worker

| Option | Verdict |
|---|---|
| Every rank asks the scheduler, on a link that closes at once. | Only as the fallback. The links were most of the cost, so the ranks take turns, 1,000 a second. |
| The contact file lists the workers. | Not built. It would be rewritten whenever a worker comes or goes, and workers leave their scheduler when that file changes. |
| A file of its own, in the leadership log's folder. | Chosen. It lists 256 workers at most, so it stays at a few kB, and the scheduler gets few batches. A missing or stale one only costs time. |

## Who answers

A worker could direct a rank from its own placement. But a rank asks exactly when its workers may be out of date, so that answer would need a proof of freshness.
The lobby therefore decides nothing, and the scheduler's rules stayed as they were. Three things did change.

- **Deaths arrive late.** A closed link used to reach the scheduler at once. Now a paused lobby can hold back a dead rank's departure while the next launch reports
  through another. Without a launcher's name that would mix two launches, or raise "two processes claim to be rank 0". So the scheduler calls the roll of a
  cohort's lobbies before it forms a run or reports a mistake. That costs one tick.
- **A lobby's crash is no evidence about its ranks.** A rank that holds the GIL may then have no link at all. The run waits for it, as it does after a scheduler's crash.
- **A new scheduler hears of a restarted simulation only from the workers.** We missed that, and an existing test caught it offering the dead run to a client.
  It now offers no run before its first epoch.

A rank whose answer is late dials a second worker, and keeps the first link. Hanging up first would leave it without any, and under overload no attempt might ever finish.
For the same reason a cohort counts as changed only if its ranks are others, and not if they have moved to other lobbies.

## One decomposition

A rank packs its declaration into an outline, which is the same on nearly all ranks, and a row of numbers. That takes 1.4 ms for 50 arrays. The scheduler stacks
the rows into a NumPy table, and checks each distinct decomposition once. At 65,536 ranks that takes 0.10 s, with aligned and with staggered blocks alike, because
one random fingerprint replaced the grid of cells and the sweep for overlaps (`protocol/arrays/coverage.py`).

We expected that to be quick enough for the event loop. The first call took 0.20 s, and the whole tick 0.31 s, and each further decomposition adds to it. So it runs in a thread.

## Measured

On 32 cores of an AMD EPYC virtual machine, with the two versions in turn. The host was busy during the first run of each.

`python -m benchmarks.scale.bridges --jobs 0 --workers 64`: 16,384 real bridges, from the last one's start until all have reached their primaries.

| | Before (e20ea7eb) | After |
|---|---|---|
| Seconds | 55.1, 19.9, 22.9 | 10.9, 6.5, 5.6 |
| The scheduler's CPU, s | 35, 16, 20 | 1.6, 0.9, 0.9 |
| Its descriptors | 16,476, 16,473, 16,474 | 366, 462, 466 |
| Its slowest answer to a client, s | 1.22, 0.73, 0.85 | 0.17, 0.11, 0.09 |

Some 400 of those descriptors are ranks that took their turn, since 256 bridges share each process there, and so get to their files and answers late.

`python -m benchmarks.scale.forming`: 65,536 scripted ranks with a socket each, 50 arrays with coordinates, and 256 real workers. All had their directions after
12.1, 7.6 and 6.9 s. The scheduler used 5.6, 3.5 and 3.5 s of CPU, and 282 descriptors at most. Its slowest answers took 2.3, 0.36 and 0.33 s, which misses the goal of 0.2 s.

## What the real bridges then showed

- A worker went through all of its ranks whenever one attached. With 512 ranks that was over half of its work while the run formed.
- It counted all their votes again for each rank that adopted a contract. Counting votes was a sixth of the store's samples in a run with ten jobs.
- While a state was being resumed, it looked up the primary of every partition in the run on each event. That was another 15%.

All three are mended. Their gains were not timed one by one.

## Ten jobs on 16,384 bridges

Three runs of `benchmarks.scale.bridges` went through both crashes and the restart with no step skipped, at a step every 10 s. [The figures](figures-of-0.7.md#thousands-of-bridges)
miss two goals. The first step was admitted 11 to 16 s after the last rank's start, and not within 10. That start takes 340 to 500 CPU seconds, about half on the ranks and half on the workers,
so one machine's cores are the limit. And the scheduler took up to 3.5 s over an answer. A profile at 2,048 ranks points at `Campaigns.serve`, which starts several jobs in one turn.

Those runs also reported wrong answers, and both kinds were mistakes in the benchmark's reference. It took `time_average` for a plain mean, and expected a derivative's lag of 8 MB to outlast the restart.
We had missed them in smaller runs by reading only the timings.
With the reference mended, three more runs at 11c3e4c1 each had 120 of 120 answers right, and skipped no step.
