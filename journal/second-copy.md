# The rank keeps the second copy

Two processes hold each piece. At first these are the rank and its primary worker. The question is when, and by which road,
the rank's copy moves to the standby worker. When this was decided, those two copies made a step `accepted`;
[accepted.md](accepted.md) tells why they no longer do.

| Option | Commit | How it works |
|---|---|---|
| **Kept** | `afe9730` | The rank holds the buffer until the step is spent. The primary forwards the piece only when the rank needs that buffer, or leaves. |
| Forwarded | `e80f60a` | The primary forwards every piece as soon as it has confirmed it. |
| Pushed | `3fda674` | After the primary's confirmation, the rank sends the piece again, on a second link to the standby. |

The case for keeping came before any measurement. A yes vote has to reserve a buffer in every design, so keeping adds
only the buffers of the lagged and the running steps. It halves the traffic. And the rare handover uses the same
exchange as state, results and failover, whereas pushing needs a second way in to the store.

## Method

`python -m benchmarks.trade_offs`, from those commits, takes one cluster through waiting puts, puts that do not wait,
overload, and a SIGKILL of one worker. The job is a derivative, a PCA and an alert, and every answer is checked against
NumPy. A cell is the range of three runs, taken in turn with the other options; stalls and delays are each run's
median. CPU is for one step, summed over all processes of a kind, and a rank's is that of its background thread.
Memory is summed PSS, for the ranks over what they held before they had bridges.

Everything shared 16 cores of a 32-core Xeon, over loopback. Other work kept the load average between 6 and 57.
Bytes and memory repeat within 5%, CPU within about 25%, and a delay can differ twofold between runs. Loopback charges
nothing for bandwidth, which favours the two options that move twice the bytes.

Each option also passed 300 seeds of the simulator.

## S: 64 ranks of 1 MiB, 4 workers, 0.25 s steps

| `--flood 100` | Kept | Forwarded | Pushed |
|---|---|---|---|
| Stall until accepted, ms | 13-17 | 14-18 | 20-29 |
| Stall with `wait=False`, ms | 1.3-2.7 | 2.7-3.9 | 2.0-3.2 |
| Last put to alert, waiting, ms | 2.2-2.6 | 8.3-11 | 3.7-6.2 |
| The same with `wait=False`, ms | 11 | 20-24 | 19-26 |
| Worst alert of all, ms | 17 | 33 | 45 |
| Ranks' CPU, ms | 75-92 | 89-106 | 125-151 |
| Stores' CPU, ms | 47-50 | 87-102 | 77-93 |
| Bytes moved a step, MB | 67 | 135 | 135 |
| Memory of ranks, and of workers, GB | 1.31, 0.56 | 1.24, 0.70 | 1.24, 0.70 |
| Steps a second under overload | 68-81 | 26-54 | 47-53 |
| Longest gap between results after the kill, s | 0.28-0.30 | 0.29-0.31 | 0.30-0.31 |

## L: 32 ranks of 48 MB, 2 workers, 1.5 s steps

`--ranks 32 --workers 2 --chunk 500 375 64 --period 1.5 --warm 6 --steps 4 --kill-at 1`

| | Kept | Forwarded | Pushed |
|---|---|---|---|
| Waiting puts that returned `pending`, of 128 | 52-120 | 68-128 | 105-126 |
| Stall with `wait=False`, ms | 31-40 | 32-46 | 33-50 |
| Last put to alert with `wait=False`, ms | 199-205 | 230-258 | 300-326 |
| Worst of those alerts, ms | 221 | 436 | 343 |
| Ranks' CPU, ms | 552-571 | 570-699 | 1,005-1,139 |
| Stores' CPU, ms | 374-381 | 1,121-1,295 | 699-756 |
| Bytes moved a step, GB | 1.54 | 3.0-3.1 | 3.07 |
| Memory of ranks, and of workers, GB | 6.2, 3.3 | 4.8-5.0, 6.1-6.4 | 4.7, 6.4 |
| Longest gap between results after the kill, s | **2.6-3.5** | 1.7 | 1.7-1.8 |
| Latest result after the kill, from its put, s | **1.2-2.1** | 0.7-0.8 | 0.7 |

On these cores no option gets all of L accepted inside `put_timeout`, so the waiting stall was measured on half of the
ranks and twice the workers (`--ranks 16 --workers 4 --chunk 500 375 64 --period 1 --warm 6 --steps 6`):

| | Kept | Forwarded | Pushed |
|---|---|---|---|
| Stall until accepted, ms | 60-72 | 77-108 | 100-117 |
| Worst stall, ms | 81 | 132 | 140 |
| Last put to alert, waiting, ms | 10-13 | 14-18 | 6-16 |
| Longest gap between results after the kill, s | 1.1-1.2 | 1.1-1.3 | 1.3-1.4 |

One run of `benchmarks.live` on S with a kill had a gap of 6.2 s with forwarding, and the ranks' own steps stood still
for most of it. Three repeats gave 0.35 to 0.37 s. The cause is unknown.

## Choice

Keeping stays. On every step it moves half of the bytes, and on L it needs a third to a half of the stores' CPU and half
of the workers' memory. It costs a rank one more buffer, four instead of three.

Its other price is recovery, since ranks have to send the dead worker's pieces again. With one survivor and 16 pieces of
48 MB a step to take over, the gap is 0.8 to 1.8 s longer. With three survivors and four pieces it does not show.

Pushing only after the primary's confirmation was meant to leave the stall alone. It does not: the stall is that of the
slowest rank, and the faster ranks' second copies overlap with its first.

Forwarding changed the simulator's timing enough to expose a fault common to all three. A rank took its former primary's
redirect for an empty contract, and accepted a step without sending it. `6951348` shows the cure.

## Meanings of `accepted` that were never built

| Meaning | Why not |
|---|---|
| Two workers hold the piece | With 16 ranks of 48 MB each, a worker would have to take in 7.7 GB/s to answer within 0.2 s. Spread over a 5 s step, the same bytes need 0.3 GB/s. |
| The rank has made its local copy | Nothing is quicker, but confirmed data would die with the rank. This is what `wait=False` does, and it answers `pending`. |

## Leaving

A closing rank first asked for all of its steps to be passed to the standby at once. At a quarter of Halden on overloaded links, that
queued three steps on each worker's link, and 359 of 1,024 ranks ran out of their 30 s, although all results had been published 12 s
earlier. A copy cannot be taken out of the queue once it is spent. So a rank now hands over its newest step first, and no other while
32 MiB are on their way (f4e780b). The newest has to travel in any case, since a derivative keeps it until the run has ended.

That helped less than we expected. With 12 ranks on capped links, in one run each, `close` took 20.9 s at the median against 24.8 s at
180 Mbit/s, and half of the ranks timed out either way at 150 Mbit/s. We had tuned a transfer that was not needed at all. The run's end
was known only from the farewells, a rank says farewell only when its hands are empty, and until the end is known the last step may yet be
some later step's lag. So each waited for the other, and only the handover broke the circle.

A closing rank now says so in its next report (ca3d841). Once none is putting, the end is known, and the last step and the static arrays are
spent with the last result. The handover stays, for a rank that closes long before the others and for an analysis that is far behind.

| Option | Why not |
|---|---|
| Send the farewell first | It also means "I can supply nothing more". After a failover the new primary would call a step lost that the rank still holds. |
| Tell only the rule for lagged steps | Static arrays are kept until their job ends, so they would still have to travel. |
| Let the next run start at the early end too | A closing rank that had not heard of its last step lost its run, and kept the step `pending`. The ledger has a second flag for that. |

The last check found the same circle once more. Open offers were withdrawn at the first farewell, but a rank with a step that awaits its verdict
says none. Beside a paused rank, `close` sat out its timeout, in one of 74 endings amid faults. A rank that has been closing for 3 s now counts
as having left, as far as offers go. Withdrawing them at once would skip the last steps of a healthy run whose ranks are a little apart.

What was left was a backlog that itself outlasts 30 s. We first wrote that down as a limit, with advice to pass a longer timeout. But with a
worker killed on 6.3 Mbit/s links, the ranks left with the only copies, and 22 steps that all had accepted were lost on default settings.

| Option | Outcome |
|---|---|
| Hand over one step at a time | One run at 19 Mbit/s still timed out, and lost 10 pending steps. |
| Bound the backlog by the rate of commits | Not built. One hung step would then cause skips before its deadline. |
| Give up after 30 s with no progress | Not built. Those links went 116 s without a result, and recovered. |
| **Wait up to 600 s while the worker answers** (17eeb99) | Three runs closed in 62 to 124 s, and lost nothing. |

The price: with the scheduler and the standby both dead nothing can move, and the primary still answers, so `close` sits out all 600 s.
