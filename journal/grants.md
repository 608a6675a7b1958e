# Grants: a short queue on a full link

## Problem

With 256 ranks on one link that carried 40% of their steps, a third of the packets were dropped, and an alert of a higher priority was silent for up to 41 s (bugs 3501 and 6020).
The worker limited each link's TCP window, but no window goes below 128 kB, and 256 of those are three seconds of a 10 MB/s link.
A study's prototype had ranks offer each tile by `Have`, and the worker ask for two at a time. That cured it, but cost every tile a round trip, and needed the rank's GIL.

## Options

| Way | Verdict |
|---|---|
| `Have` and `Want` for each tile | The study's prototype. It needs Python on the rank, and a large tile cannot give way to a higher priority. |
| Smaller TCP windows or receive buffers | Not built. A window that has been announced cannot shrink, and the study found that a lower floor changed nothing. |
| A grant as a message | Not built. The rank's native thread would have to decode MessagePack. |
| **A number in every segment's header** | Taken. It is the total of body bytes that the link may carry. The next header always goes out, so it is the request, and gives the size. |

## The rule

The size of the budget, the windows and the test for a paused rank [have since changed](budget.md). The first paragraph here, and the figures, are of the first rule.

A worker keeps a budget of what it has lately received in 20 ms and two round trips. Every 5 ms, while any link waits, it hands out what has come back, by priority and then by step.
The rate is measured over half a budget, and at most doubles or halves. Time in which the pump had bytes to read does not count, so a busy worker does not take its link for slow.
A grant that has not been used for a tick stops counting, so a paused rank holds nobody up.

A link is **calm** if a step comes within 0.25 s, or if the least windows of all ranks fit in a quarter of the budget. Its grant is then unlimited, and it costs nothing.

- **A new worker does not assume a calm link.** Bytes in a rank's socket cannot be called back, so one unlimited step would fill the queue for seconds. The price is a ramp on the first step. In the model it adds under 50 ms, and a worker keeps what it has learnt.
- **A receiver that awaits a resend grants without limit.** It has passed over the header of the body that the sender is in, so it would otherwise wait for a new round that waits for a grant. We found that by reading, before it showed.
- Large pieces that wait for their turn are no longer paused. They get the least window, and the pump reads them when it has nothing better.

## The ranks' bytes

Grants alone left a higher job that reads an eighth of each piece with 3 skips in 25, because each of its steps took one of the rank's four slots.
Now, once an earlier piece is still on its way and only one slot is free, that slot is split among such steps. That stays within `buffer_bytes`.
Buffers of each step's own size would count bytes exactly, but they would have to be faulted in under overload, while an idle large one is given back. We did not build that.

The issue hoped that counting bytes would also end bugs 3525 and 3222. It does not: both are rules for inviting a new job.

## Figures

These are from the study's `flooded_link.py`, on four cores of a busy machine, with a link of 10 MB/s. The rows for 0.7.0 and the prototype are the study's. Each other row is one run.

| 256 ranks flood it, beside an alert | Packets dropped | Link, MB/s | The alert: median and worst, s |
|---|---|---|---|
| 0.7.0 | 36% | | 0.78, over 20 |
| The prototype | 0% | 9.3 | 0.19, 0.53 |
| **Grants,** 25 steps | 0% | 9.7 | 0.07, 0.18 |
| **Grants,** 45 steps | 0% | 9.9 | 0.05, 0.18 |

| 64 ranks, and a higher job that needs half of the link | Its skips in 25 | Median and worst delay, s |
|---|---|---|
| 0.7.0 | 9 | 1.35 |
| Grants | 3 | 0.72, 0.83 |
| Grants and the split slot | 1 | 0.72, 0.94 |

The last runs of both tables had the ranks' partial sums turned off, which could have removed the flood. No run began a new epoch.
On loopback, a quarter of L and a scaled-down target were both calm from their first step's end on.

`tests.promises.congested`, which kills a worker on links that cannot keep up, kept every promise that it judges.
Grants also exposed [bug 6520](bugs/6520-relieved-worker-seems-recovered.md).

## What is left

- One skip remains above, at step 8 in two traced runs. The higher job had been promised eight steps before the lower one came, and each went on counting as a whole slot of the four. So none was free to split until the last of them was done.
  Moving such steps into parts when the contract grows should cure it. We had first blamed the lower job's own first steps.
- A link that slows down suddenly is flooded for about 0.3 s, and by whatever the ranks' sockets hold then. Pieces of 16 kB or less do not show that slowdown at all.
- Each worker has a least budget of 64 kB. Dozens of workers behind one very slow hop can still fill its queue. We tried two.
- Copies between workers are limited only by windows.
