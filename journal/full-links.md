# Sharing a full link

Windows alone no longer keep a full link's queue short: see [grants](grants.md). The tiles' windows [have since gone](one-control.md).

## Problem

On [separate machines](large-runs.md#the-runs-of-050-the-close-is-the-worst-moment) the last step's POD took 70 s where the others took 15, healthy workers were evicted
11 times in the half minute after the last `put`, and the alert took 1.2 s. The first two came with the second copies that closing ranks ask for.

We could not repeat the evictions on links that queue 50 ms. They came with queues of 2 s, so we take it that the tunnels between those machines have deep queues too.

```sh
python -m benchmarks.slow_links --ranks 32 --processes 4 --chunk-bytes 8400000 --steps 4 --lead 25 --only alert rate --pod \
    --shares 3 3 3 2 --workers-each 2 --ranks-share 2.5 --period 12 --queue-ms 2000
```

The slowest machine's pieces then need 6 s. Every figure below is from one run on a busy machine.

## Options

There were three causes, and so three remedies. We built each, in the hope that one would be enough.

| Remedy | What it is for |
|---|---|
| Link (79904f8): tiles between workers get a connection of their own. | A state shared its connection with the tiles, so the commit waited for all of them. |
| Window (c8e624c): the receiver limits each sender's TCP window to 20 ms of its rate. | TCP fills the slowest hop's queue, and every other connection waits behind that or loses packets. |
| Wait (2dc5cb7): a closing rank waits for the commit before it asks for copies. | The commit makes the copies needless. |

Any byte on any link already counted as a sign of life, so that was no remedy: what was sent was stuck in the same queue as the heartbeats.

| At `close` | POD: other steps, last step (s) | `close`, worst (s) | Evictions |
|---|---|---|---|
| None | 8.5 to 9.2, 29.5 | 29.1 | 4 |
| Link | 8.2 to 8.8, 21.7 | 22.7 | 2 |
| Link and window | 6.7 to 7.0, 8.5 | 8.6 | 0 |
| Wait | 8.4 to 9.0, 8.7 | 8.7 | 0 |
| All three | 6.6 to 6.9, 7.1 | 7.1 | 0 |

Waiting alone cures the close, but only the close. With `--wait always --period 20` every step is copied, and its pieces need 10 s:

| Every step is copied | POD (s) | Evictions |
|---|---|---|
| Wait | No end: a reader gave up after 180 s | 36 |
| Wait and window | 32 to 75 | 0 |
| All three | 12.6 to 14.9 | 0 |

So the link and the window are both needed. Waiting gains the least, and stays because it spares a healthy run's end all copies, whose bytes would also cross a fabric that machines share.

## How long a closing rank waits

It waits for four times as long as its primary takes to receive a step, counted from when the primary has its pieces. The copies would take about one such time, and the commit
waits for the slowest worker, whose link was up to four times slower than others. With fast links that is a second or two, and with pieces under 4 MiB it is nothing.

| Not built | Why not |
|---|---|
| Wait for as long as a commit usually takes | An analysis that needs five minutes would hold the whole simulation for that long, where a copy takes a second. |
| Wait while the scheduler says that the analyses keep up | The scheduler may be gone, or another rank may not have put the step, so it needs a time limit as well. |

A rank does not wait if it has no elements to copy, if a suspended analysis needs one of its pending steps, or if it closes with a failure.

At first it waited for up to half of its timeout. In the simulator, a rank with three pending steps then overran a timeout of 6 s, where copying at once took 4.1 s.
So it now also leaves four transfer times for each piece that it holds.

**Beyond 16 workers the wait was off until the next epoch.** A worker's shell set up its timing when it saw an `Amend`. All but the first 16 workers download the job from a peer, and apply the `Amend` only after that,
so they expected no pieces and reported a transfer time of 0. They faulted in no buffers ahead either, which is how we saw it: in the records of the full-size run, only about 16 workers' memory grew
before the first step. The shell now looks at the placement itself. The simulator has no shell, and could not have found this.

## The alert

We first looked for something in the program that grows. For 4,096 ranks on 256 workers it has two hops between workers, a fan-in of 16, and at most 37 tasks on a worker.
With the ranks of a lost machine scattered over the others, that is three hops and a fan-in of 28. None of it explains a second.

What had grown was the ranks on one machine, from 16 to 64. They took turns over 0.8 s, so a late rank's summary lay behind the earlier ranks' pieces in their machine's queue,
up to 4 MB for each. Every later hop crosses a worker's full link too. With `--processes 1` the ranks take turns here as well, and the alert took 0.24 to 0.43 s after the first step.
With the windows limited it took 0.01 to 0.08 s.

## The window

| Choice | Why |
|---|---|
| The receiver sets it, with `TCP_WINDOW_CLAMP`. | It knows the rate, and one rule covers ranks and workers. `SO_SNDBUF` and `SO_RCVBUF` are capped by the system, which would slow fast links. |
| It follows the measured rate, and the least round trip. | No fixed size suits both 10 MB/s and 4 GB/s. |
| States go by the link's tested capacity. | Tiny pieces arrive at a low rate on any link, which must not slow a large state. |
| Not BBR. | It doubles the sender's CPU time, and not every system has it. |

**We first made it too polite.** The least window was 32 KiB, with which the tables above were measured. Another program's greedy stream into one worker then kept the queue full, our rate fell,
and the windows followed it down.

| Least window | A step beside that stream, on 27 Mbit/s (s) | Alert, with no such stream (s) |
|---|---|---|
| No limit | 4.7 to 7.7 | 0.24 to 0.43 |
| 32 KiB | 23 to 33 | 0.02 to 0.06 |
| **128 KiB** | 4.1 to 8.1 | 0.01 to 0.08 |
| 256 KiB | 7.5 to 8.6 | 0.01 to 0.05 |

The larger floor has its price on links this slow. With every step copied, the POD now takes 13.8 to 20.2 s, still with no eviction. With a worker killed (`--kill --steps 6 --processes 1`)
it takes 7.0 to 8.9 s, where it took 7.8 to 9.9 s and 17.6 s for the last step.

Tailrace still gives way to traffic that keeps far more than that queued.

**A window of one round trip was too small for long links.** The rate could then grow by only 20 ms' worth in each round trip, after it had halved in every tick of TCP's slow start.
We measured it through a delay line between two TUN devices, which delays acknowledgements too, with 16 pieces of 12 MB. The times are those of a step after the first, in seconds.

| Round trips in the window | 20 ms, 1 Gbit/s | 100 ms, 1 Gbit/s | 200 ms, 400 Mbit/s |
|---|---|---|---|
| No limit | 1.6 | 1.7 | 4.1 |
| One | 1.6 | 1.9 to 2.0 | 5.6 to 7.0 |
| **Two** | | 1.7 to 1.8 | 4.1 |
| Three | | 1.7 | 4.1 |

Over loopback, with 12 ranks of 48 MB, seven runs took 319 to 420 ms of a worker's CPU time a step with the limit, and seven took 311 to 406 ms without. The results' delays overlapped likewise.

## Why `submit` took 12 s

It took 12 s at full size, and 2 s at 1/16. The cause was the benchmark's 16 ranks in one process. `submit` waits until every rank has its contract, and a rank says so before it faults in its buffers.
But the bridges of one process share a thread, so the last one's answer waits for the others' buffers. On those virtual machines the workers needed about 0.2 s for 48 MB of fresh pages.

With that delay added to each buffer here, `submit` took 4.7 s for 16 ranks in one process, and 0.04 s for 16 processes. At full size the contracts also came at different times,
so we think that the late ones waited for more rounds of buffers. A simulation has one rank in each process, so we changed nothing.
