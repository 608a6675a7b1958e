# Small steps: two cores, and a shorter wait for the summaries

It goes on from [where-a-workers-time-goes.md](where-a-workers-time-goes.md). On shape S the last result of 0.8.0 took 28 to 32 ms, and SST's 16 to 19. The goal was to be ahead of SST in every run, with no worse stall or alert.
**The goal is missed.** The changes below take S from about 32 ms to 23, and its alert from 7.9 to 5.3. [The figures of 0.9.0](figures-of-0.9.md) have the closing runs, in which S took 21 to 24 ms against SST's 17 to 19. There [its stall and CPU times were worse](figures-of-0.9.md#what-is-worse-on-s) than 0.8.0's. In [eight more rounds](figures-of-0.9.md#eight-more-rounds-of-s) the stall was within the noise of 0.8.0's, and the wakings cost the workers 7% more CPU time.

## How it was measured

The quiet host is a 32-core AMD EPYC virtual machine with Linux 6.18. Its speed drifts by a tenth between runs, which is more than most changes gain.
So the variants took turns step by step within one run, with a step every 0.11 s and 24 to 27 steps for each. Every answer in every run was right. Times are medians in ms after the last `put`.

[The first patch](earlier-elements.patch) has that harness, the tracer, and the variants of the next two sections. It applies to `3622ce58`. [The second](other-batches.patch) has those of "What did not help", and applies to `123b07a5`.

## A worker used one of its two cores

A trace of every switch on the workers' cores showed the store, the alert's engine and the pump taking turns on one core, for up to 20 ms, while the other stayed idle. A Xeon with Linux 7.3 did not do that.
Our explanation is that Linux does not count a virtual core as idle while its host has it halted. A write to a socket then pulls the woken thread to the writer's core. We saw the effect, and did not confirm that cause in the kernel.

| Way | Verdict |
|---|---|
| A fixed core for each thread | Not built. An engine would lose half of a worker's cores on large steps, and workers that share cores would all choose the same one. |
| A thread leaves the store's core out of its mask while it sleeps | Not built. Until it has run once, it could not move to that core, even if that is the only idle one. |
| **The waker takes its own core out of the thread's mask, wakes it, and gives the core back** | Taken (`net/system/cores.h`). It keeps no state, and the kernel is free again microseconds later. |

| Two runs of S | The alert | The last result |
|---|---|---|
| Before | 8.6, 8.0 | 33.6, 31.2 |
| Engines wake off the store's core | 7.9, 6.8 | 35.7, 29.3 |
| The pump does | 8.4, 7.9 | 31.6, 27.5 |
| A scan's further threads start off its caller's core | 8.2, 7.8 | 33.1, 28.9 |
| The same, with a thread for each 2 MB in place of 8 | 8.8, 7.8 | 31.4, 27.0 |
| All but the engines | 8.2, 7.5 | 27.9, 25.2 |
| **All** (`123b07a5`) | 7.7, 7.1 | 28.0, 23.8 |

No part gains much alone, since the next thread in the chain then lands on the busy core. That is why [the scan's part](spread-scan.patch) had looked worthless before.
The engines' part serves the alert: without it, that took 6.4 in place of 5.4, and 11.6 in place of 8.2 with 32 ranks and nothing pinned. Executors with an analyst's code are left alone, since a thread that they started at that moment would keep the narrow mask.

With pieces of 4 MB, all of this gained nothing at first (59.2 against 58.6). In a trace of S, an engine that was sent to the other core displaced the pump there, which it was waiting for. It now stays while the pump is busy, which gave 51.0 against 53.6 (`8494023a`).

## The pauses

These rows have all of the above. "Puts" is the time from the first rank's `put` to the last one's return. Where it grows, the delays look shorter by as much than they are.

| Two runs of S | Stall | Puts | The alert | The last result |
|---|---|---|---|---|
| Summaries wait 3 ms | 0.53, 0.53 | 2.8, 2.7 | 7.5, 7.7 | 27.2, 26.6 |
| They wait 1.5 | 0.52, 0.51 | 2.8, 2.9 | 6.3, 6.6 | 25.8, 26.1 |
| **They wait 0.5, which is one copy** | 0.54, 0.52 | 3.0, 3.0 | 5.6, 5.6 | 24.1, 25.1 |
| And the word to proceed leaves as the alert's record is written, before its commit | 0.54, 0.50 | 3.1, 3.0 | 7.9, 7.8 | 24.3, 24.6 |
| Or each worker gives the word once it has its own summaries | 0.55, 0.50 | 3.2, 2.9 | 15.5, 15.9 | 21.3, 21.4 |
| Or elements wait 3 ms, and for no word | 0.51, 0.52 | 3.2, 3.0 | 14.4, 14.7 | 21.1, 21.2 |
| Or they leave with the summaries | 0.53, 0.52 | 4.7, 4.7 | 13.1, 12.4 | 19.8, 18.6 |

The 3 ms dated from when Python sent the summaries. A resting rank's now wait for as long as the largest block's copy takes, and 3 ms at most (`bfb788fd`).

**We had guessed that this is free for any size, and it is not.** With 256 small ranks in 16 processes, the worst stall rose from 0.7, 1.0 and 2.1 ms to 3.2, 4.3 and 3.6.
On a busy Xeon, with the pauses taking turns, the stall's 90th percentile rose from 0.17 to 0.27 with 16 ranks in a process. With one rank in each it was 0.32 against 0.29, and on S 0.36 against 0.42. So a process with several ranks keeps the 3 ms.
The Xeon's is the better evidence: in [the closing runs](figures-of-0.9.md), 0.8.0's own worst stall on that shape was 0.35, 3.2 and 3.1.

**We had also guessed that an earlier word would gain its head start.** It gains nothing, and costs the alert 2 ms. The coordinator's own pieces then come ahead of its standby's answer, and the last result waits for that worker in any case.
The word does now leave before the store builds its progress report, which gave 23.2 and 26.1 against 24.4 and 27.0 (`8494023a`).

Every way of sending the elements beside the alert doubles the alert, and none is ahead of SST once the later puts are counted. With pieces of 4 MB they also raised the stall from 1.8 to as much as 3.9. So the elements still wait for the word.

## One step now

These are medians of 35 traced steps. Tracing costs about a millisecond.

| Hop | At | Took | In 0.8.0 |
|---|---|---|---|
| The last summary is at its store | 1.6 | 1.6 | 1.8 |
| The alert is committed, and the last ranks are told to proceed | 5.6 | 4.0 | 3.5 |
| The last piece has begun to come | 9.9 | 4.3 | 3.6 |
| It is checked, and its engine is told | 15.2 | 5.3 | 5.8 |
| The last partial result leaves its engine | 19.0 | 3.8 | 9.2 |
| It is in the coordinator's engine | 20.5 | 1.5 | 1.1 |
| The last result is made | 21.9 | 1.4 | 2.0 |
| Its record is on two workers, and leaves for the analyst | 23.6 | 1.7 | 1.3 |

The last column is from [another host and tracer](where-a-workers-time-goes.md#one-step-of-s), on which 0.8.0's alert took 5.3. On these hosts it took 7.3 to 9.1.
The analyst's side adds 0.5 ms on the Xeon, of which TLS and the socket are a third. We left it alone.

## What did not help

All rows have the engine stay while the pump is busy. The host withheld some CPU time during the second run.

| Variant | The last result on S, in two runs | With 4 MB |
|---|---|---|
| None | 24.4, 27.0 | 51.0 |
| The engine gathers up to 32 MB for a round | 23.3, 27.5 | 55.1 |
| It waits for all of a step's pieces | 22.3, 26.5 | 55.1 |
| The same, and the pump wakes the store only when it runs dry | 24.4, 26.6 | |
| The pump wakes the store after 4 MB, in place of 2 | 23.7, 26.8 | |
| The pump's second thread joins in from 512 kB on | 23.7, 25.6 | 50.0 |
| Pieces are confirmed only with the next heartbeat | 23.8, 25.5 | |
| A scan takes a thread for each MB | 23.8, 25.7 | |

The differences are about the noise. Waiting for all pieces may gain S a millisecond, and loses 4 on larger ones. A late confirmation would keep a rank's buffer for longer.

## What stands in the way

A worker's two cores are now busy for about 31 ms between the first summary and the last result, by the trace of switches:

| | CPU ms of one worker | Its floor |
|---|---|---|
| The store's Python and its writes | 13 | 0 |
| The engines, with their scans | 13.6 | 4.8 to 6 |
| The pump | 4.3 | 4 |

The last 4.6 ms of a step are one chain of hops, which no second core shortens. So even with both cores full from the first summary on, this much work ends at about 17 ms, which is level with SST, and the alert would pay for it.
SST's readers run one fused kernel, raise no early alert, and copy no result to a second worker.

To be ahead, about half of the 20 ms of Python must go. It is flat: a piece costs its store 0.15 ms when it begins, as much when it ends, and two writes. The pump would have to parse a piece's head, take a buffer that was set aside for it, and tell the engine itself.
That moves decisions of the protocol into native code, and was not built.

## What it costs elsewhere

`8494023a` ran in turn with the same commit less these changes. The machine's first run was the first "Before".

| | Before | After |
|---|---|---|
| The target: the workers' CPU seconds a step | 12.6, 10.8, 10.1 | 11.4, 9.5, 10.5 |
| Its stall | 34, 36, 37 | 40, 34, 34 |
| Its alert | 15, 15, 9.0 | 13, 9.0, 8.7 |
| Its last result | 1,607, 795, 646 | 915, 620, 699 |
| 256 small ranks: the workers' CPU seconds | 0.50, 0.43, 0.42 | 0.44, 0.46, 0.46 |
| Their last result | 107, 89, 92 | 83, 86, 90 |

The small ranks' CPU time looked higher. So we had the steps take turns on the Xeon, with 128 ranks: 210.0 and 210.6 ms with the engines' waking and the further threads, and 210.1 with neither.
