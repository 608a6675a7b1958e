# Why many small ranks did not get twice as cheap

It goes on from [where-a-workers-time-goes.md](where-a-workers-time-goes.md). With 256 small ranks the workers took 8.8 times their floor, and the goal was half of that time.
**The goal is missed: the changes below save about 6%.** Every answer in every run was right.

Each worker has 64 ranks of `benchmarks.wide --cells 8 8 64 --period 0.7`, as it has among 256. The quiet host is a 32-core AMD EPYC. The busy one is a Xeon, of which we had four cores.

## The account

`perf` shows only that the time is in the interpreter, and `py-spy` could not place a third of a store's samples. So [a small sampler](stack-sampler.c) walks the Python stack on the thread's own CPU clock.
These are ms for one worker's step on the busy host, with two workers and the code of `3622ce58`. The sampler itself adds up to a tenth.

| Where | ms | How often in a step |
|---|---|---|
| The store's reads, with the event loop | 5.7 | 354 |
| Its writes | 3.8 | 344 |
| Checking the bytes, and copying them from the inbox | 5.5 | |
| The Python and MessagePack of links, segments, frames and the shell | 19.6 | About 600 messages each way |
| The tiles' buffers, items and readers, and dropping them | 11.9 | 256 |
| Ticks | 8.7 | 7 |
| Counting the ranks' votes | 3.2 | 10 |
| The rest of the store: run states, commits, results and readers | 14.7 | |
| The engines' loops | 9.3 | |
| Taking tiles in, and making their views | 13.8 | 640 pieces |
| Listing the passes, and handing their values on | 5.4 | About 800 |
| The tasks that run in Python | 14.1 | |
| **In all** | **116** | |

**Heartbeats were a wrong lead.** They are 250 of the 700 calls, but a worker that gets no steps spends only 8 ms on them in the same time. They come in bursts, which find the caches warm, and they are small.
A path without any Python would still pay for the system calls and the tags, and so save about 4% by our estimate. Fewer heartbeats would leave less margin before a silence counts, so we built neither.

## What stands in the way

The same run with only 4 ranks for each worker takes 63 to 69 ms on the quiet host, where 64 ranks took 203 to 211 at first. So **a third of the time does not depend on the ranks**. It goes into ticks, and into ten jobs' merges, commits and results.
Of the other 80 ms in the table, 20 are system calls, tags, copies and loops. Those two parts together are about half of the whole, so the goal leaves nothing for a rank's Python.

That Python has no large part. The dearest function of a store that is not a system call, a tag or a copy has 2% of its time.
Only design rule 14 in full would come near the goal: native code that takes a routine tile from its socket to a scan, and makes its item and its tasks only if something goes wrong.
That is a second path beside the one that the simulator checks, and we did not want it in a round of bug fixes.

## What changed

The second column has the parts of the sampled stacks that each change touches, in two pairs of runs on the busy host. The rest of the stacks moved by up to a tenth between those runs.
The third has both workers' ms a step on the quiet host, with each row added to those above. Four variants ran side by side there, on eight cores each, three times over.

| Change | Its own part, before and after | Both workers |
|---|---|---|
| Before | | 203, 211, 204 |
| The votes are counted again only when the count can differ, and a tick looks only at the links that were heard | Counting: 4.1 and 4.4, then 3.2 and 2.7 | 214, 212, 197 |
| Items are dropped form by form | A run state: 3.5 and 3.3, then 3.0 and 3.0 | |
| One native call makes a small segment and its tags | Writing: 9.1 and 9.8, then 9.0 and 8.3 | 207, 203, 210 |
| **The state machine gets a turn's tiles together** | The ranks' messages: 10.1 and 9.8, then 7.9 and 7.1 | 209, 191, 194 |
| A scan's outputs come from `np.empty` | Listing: 2.9 and 2.8, then 2.2 and 1.9 | |
| A Fourier transform's layout is worked out once | 2.2 and 2.3, then 1.7 and 1.5 | 215, 192, 190 |

Only the tiles' change shows in the totals, and in the first run not even that. Side by side on the busy host, it took one store from 64 to 60 ms, and from 65 to 61.
It runs the same Python as before. Our explanation is that a rank's read moves 600 kB through the core's cache, so the state machine started cold for each rank. These machines have no counters to prove that.

A count that is kept could be out of date. So 446 of the simulated tests ran once with a check that compared it with a fresh count on every report, and it never differed.

## Other mixes

These have all the changes, against none.

| Mix | Before | After |
|---|---|---|
| The target's ten jobs, with 64 ranks of 64 kB of which one is heavy, on the busy host: a worker's ms | 141, 141, 137 | 133, 134, 135 |
| Its ranks' ms | 56, 68, 65 | 55, 73, 63 |
| Its alert | 19.6, 17.5, 19.5 | 15.1, 14.6, 17.4 |
| S with 16 ranks, on the busy host: a worker's ms | 42, 40, 43 | 40, 41, 41 |
| S with uneven ranks, pinned on the quiet host: the workers' ms | 175, 179, 180 | 175, 170, 173 |
| Its stall | 1.01, 0.93, 0.88 | 0.92, 0.81, 0.89 |
| Its alert | 6.3, 6.2, 6.2 | 6.3, 5.8, 5.9 |
| Its last result | 27.8, 28.4, 30.8 | 28.0, 28.8, 27.8 |
| A rank's background threads | 0.43, 0.44, 0.43 | 0.45, 0.44, 0.47 |
| All ranks' processes | 130, 131, 129 | 129, 135, 138 |

The last two rows are a little higher, although nothing that a rank sends or gets has changed. We take that for noise, and have not traced it.

## What did not help enough

| Idea | Result |
|---|---|
| [One tile for all of a small rank's elements](one-tile.patch), in place of three | 202, 190 and 184 ms on the quiet host, against 215, 192 and 190. We had expected a tenth. A job that lags would keep the others' elements alive, so the memory plan would grow. |
| [Shortcuts through the layers, the tiles and the runner](leaner-layers.patch) | 201, 193 and 178 ms, against the same. That is about 4%, [as last time](leaner-tiles.patch), and most of them are special cases. |
| [Telling an engine of a tile's parts only when they change](parts-told-once.patch) | It saved about 1.4 ms of encoding, decoding and comparing. The store's own comparison with the old parts then cost 0.8. |
| A store that sleeps for 20 ms after each batch of tiles, to find what larger batches could gain | Nothing: 69 ms for the store against 63, and 41 for the engines either way. |
| With that, an engine that takes a batch job by job, and not tile by tile | Taking tiles in took 14.1 ms against 14.4. |
