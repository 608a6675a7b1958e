# Running a slow `apply` on several workers

## Problem

Most refusals recommend `apply`, and it ran in one process however many workers there were. A function of 0.3 s got through about three steps a second on eight workers.

## Options

| Option | Outcome |
|---|---|
| Give the task another partition on each step | Not built. A program is the same for all steps. Turns by step number would also idle half of the workers once every other step is skipped. |
| Have the workers' usual executors make the calls | Not built. Each also forwards its ranks' pieces, and one joins and publishes. Every such hop would wait for a call, so a step would take several calls' time. |
| Make the calls in a thread of the executor | Not built. Deadlines, crashes, observed reads and the analyst's modules all assume one thread of tasks. |
| **A second executor on each worker, which only makes calls** | The task stays at the coordinator. Its inputs go to the caller with the fewest calls, and its value comes back, as ordinary intermediate values. So order, retries, deadlines and failovers needed nothing new. |

The priority's window is widened to hold the calls, as for a time window. Otherwise four buffers on a rank would allow only two or three.

## Figures

Eight workers and eight ranks, with a function that sleeps, on a busy machine. Each is one run.

| Step | Call | Offered | `concurrent` | Calls at once, on average |
|---|---|---|---|---|
| 64 kB | 0.3 s | 3 | 1 | 0.95 |
| 64 kB | 0.3 s | 10 | 8 | 7.6 |
| 32 MB, joined on a rank's worker, 4 GB workers | 3 s | 6.7 | 8 | 2.4 |
| 32 MB, joined at the coordinator, 4 GB workers | 3 s | 6.7 | 8 | 4.5 |
| The same, with 12 GB workers | 3 s | 6.7 | 8 | 6.9, as it caught up |

On a quiet 32-core machine, a function that spins for 0.3 s went from 3.26 steps a second to 26.5, or 8.1 times. That is three runs of each in turn, all within 0.2%. With a load of 80 on those cores it reached only 2.3 calls at once.
Eighty seeds of the simulator's faults kept every promise with two such calls in front of an exact running sum.

## Limits

All inputs pass through the coordinator's link, in and out. They wait in its memory during their calls, and the plan counts each six times, which is what held the 4 GB workers back.
The plan does not count a caller's own process.
