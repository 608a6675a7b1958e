# Fewer messages for each step

## The problem

The redesigns had made a step [dearer than in 0.6.0](cost-of-redesigns.md). `082635d1` and `1b605d07` ran in turn, three times each, on an idle 32-core AMD EPYC,
with the manual's commands for the shapes S and L. The cells are ranges in ms. Every answer was right.

| Measure | S, 0.6.0 | S, `1b605d07` | L, 0.6.0 | L, `1b605d07` |
|---|---|---|---|---|
| Stall, median | 0.51 to 0.67 | 0.52 to 0.60 | 30.2 to 33.3 | 29.4 to 31.6 |
| Stall, worst | 0.88 to 1.38 | 0.72 to 2.59 | 32.5 to 38.3 | 32.9 to 37.0 |
| The alert | 8.7 to 9.7 | 9.6 to 17.7 | 6.4 to 7.4 | 7.5 to 8.7 |
| The last result | 31.7 to 33.4 | 34.7 to 40.0 | 309 to 368 | 380 to 411 |
| A rank's background CPU | 2.15 to 2.27 | 2.32 to 2.66 | 12.7 to 13.9 | 19.4 to 20.2 |

Traces of every message showed three things.

- Rank 0's timestamp made the scheduler offer a further step at once. So a schedule for each rank passed through the stores among the summaries.
  [Holding back the ranks' reports](summaries.md#the-report-waits-too) had been meant to prevent that.
- A rank got 2.8 schedules and sent 1.6 reports in a step. The offer, its verdict and the commit each came alone.
- The costly executors began only when all sixteen pieces were in.

## What each change gained

Shape S with a step every 0.5 s. Each row adds one change to the row above. All ran in turn, three times, on the same idle machine.

| Change | The alert | The last result | A rank's CPU | The workers' CPU a step |
|---|---|---|---|---|
| None (`2e4da036`) | 10.7, 12.7, 9.8 | 37.4, 37.7, 37.0 | 2.43, 2.60, 2.37 | 177, 191, 183 |
| The scheduler's batch of 50 ms begins with a step | 9.1, 9.4, 9.4 | 39.5, 40.5, 37.2 | 2.62, 2.90, 2.66 | 199, 199, 194 |
| A piece stands for its rank's report | 9.1, 9.0, 8.9 | 39.6, 35.7, 37.1 | 2.41, 2.25, 2.37 | 198, 179, 191 |
| A distant admission goes with the next schedule | 9.8, 9.0, 8.7 | 38.4, 36.9, 36.9 | 2.11, 2.01, 2.04 | 197, 188, 185 |
| Executors get each piece at once | 9.3, 9.3, 9.4 | 34.5, 31.9, 36.2 | 2.17, 1.98, 2.08 | 207, 189, 204 |
| Rejected: elements pause for 8 ms, and not 12 | 21.7, 21.2, 20.6 | 30.8, 31.1, 32.1 | 2.17, 1.88, 1.89 | 195, 185, 182 |

The first change alone costs a rank more, probably since its report and its vote no longer share a message. The second takes that back.
A later trace had 1.4 schedules and 1.1 reports a step. Both traces are from a busy machine, with steps of 0.5 and 0.3 s.
The workers' CPU has not fallen, and the end of the [executors' batches](intake-cost.md) adds about 5% to it.
The worst stall lay between 0.7 and 3.2 ms, and three runs of 16 steps cannot tell whether it differs between the rows.

No decision changes. A schedule that is held back is like one that the network has delayed, and the rank has already promised the step.
The worker sends it once the rank is two steps away, with or without a scheduler.

Two further changes are for quick runs. Neither has been timed by itself on a whole cluster.

- A put judges only its own step, and not the whole backlog. With 16 steps held, a put costs the rank's state machine 31, 19 and 21 µs, where it cost 50, 51 and 48.
  Those are medians of 300 in a hot loop, in turn.
- A small run asked for second copies of every step, even once `put` had stopped waiting for them. After three late steps it now asks for one step in 16, until one is prompt.
  The other steps are accepted at their commit, which is later if the analysis is slow. `put` may also take up to 16 steps longer to begin waiting again.

## All together

These ran in turn too. The last column also has a store read only 1 MiB of small pieces in each turn of its loop, so that it flushes and hears urgent messages between them.
The flood is 300 steps at 100 a second. The ladder was not run.

| Shape S | 0.6.0 | Before (`df77db20`) | All the changes above | And reading in turns |
|---|---|---|---|---|
| Steps of 0.24 s: the alert | 10.3, 8.9, 9.3 | | 9.8, 9.6, 9.3 | 9.4, 9.8, 9.2 |
| The worst alert | 61, 35, 59 | | 79, 64, 60 | 38, 33, 43 |
| The last result | 33.9, 32.2, 31.3 | | 35.0, 32.7, 32.2 | 33.2, 33.6, 33.9 |
| The worst last result | 67, 67, 64 | | 83, 77, 86 | 73, 70, 78 |
| The worst stall | 0.71, 2.06, 1.57 | | 1.49, 1.62, 2.12 | 1.30, 0.85, 1.17 |
| A rank's CPU | 2.06, 1.91, 1.94 | | 1.91, 1.78, 1.83 | 1.90, 1.88, 1.81 |
| The workers' CPU | 161, 149, 145 | | 198, 184, 179 | 197, 196, 188 |
| The flood: steps accepted | | 65, 181, 156 | 169, 187, 180 | 136, 143, 131 |
| Its alert | | 821, 187, 163 | 211, 192, 202 | 39, 34, 40 |

The median delays are about those of 0.6.0 again. The worst ones and the workers' CPU are not.
We had expected the turns to bring the last result forward, and they did not. They make a flooded alert five times quicker, and cost a quarter of the steps. So they are left out until larger turns have been tried.

## What did not help, or was not built

| Idea | Outcome |
|---|---|
| Segments of 8 MiB, so that a rank hashes while it sends | On L with steps of 2 s, the last result took 385, 379 and 361 ms, against 428, 343 and 316. A rank's CPU was 17.5 to 19.2 ms, against 16.7 to 21.1. Dropped. The worst alert was better with it, though: 28, 8 and 10 ms against 123, 19 and 19. |
| Votes wait for the next put | Not built. The admitted steps would reach one step less far, and they must outlast a takeover of 6 s. |
| A small piece's segment is confirmed only with its `Got` | Not built. It would save a waking. But the schedule could overtake the confirmation, and the rank would then take a buffer beyond its budget. |

## What stops it

The goals were 13 ms, 120 steps a second and 0.7 ms. These are the shares of a store's CPU samples, at 25 steps a second on a busy machine.

| Work | Share |
|---|---|
| The event loop and its reads | 21% |
| The state machine, on each message | 19% |
| Parsing, checksums and decoding | 14% |
| Commits and progress reports | 13% |
| Encoding and writing | 12% |
| Ticks, buffers, confirmations and the shell's dispatch | 4 to 5% each |

No one part is large. A piece still makes seven messages in a store: the summary, the elements, their confirmation, one to each of three executors, and the `Got`.
The executors take three quarters as much CPU as the stores, and the two native kernels are 40% of that. Twice the rate needs a path for pieces that does not run Python for each message.
The last result cannot come in 13 ms while the elements wait 12 ms for the alert.
