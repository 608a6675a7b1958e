# Reserving one copy of a step

This design has been replaced by [the ledger](ledger.md).

## Problem

0.4.0 reserved two copies of every step on the workers, which made 12.7 GB a worker at Halden. The main job never used over 29%
of that, because [the ranks keep the second copy](second-copy.md). And a job that was admitted "with cover for a lost worker"
stopped for good after that loss, since the next plan asked for cover again.

One copy of a step is 0.82 GB there. The target was four credits and a lag in 6.5 GB.

## What makes it hard

The workers do take the second copy over: when somebody waits for a verdict, at `close`, when a rank dies, for a lower priority,
and for a suspended analysis. The last sets the size. A hung analysis pins three of a rank's four buffers and a lag the fourth, so
the others go on only if one step can be forwarded and one more received. That is six steps, and 65% of 6.5 GB holds five.

| Option | Outcome |
|---|---|
| Two copies of everything (`cf99cc8`) | One credit in 6.5 GB. See the figures below. |
| One copy, and forward as before | Not built. `close` with a full backlog would need eight steps' room. |
| One copy, and a window so small that a hung analysis can always be copied whole | Not built. It comes to one credit again. |
| The standby refuses a copy when it is full | Not built. It cannot know which steps are promised, so a copy could take the room of an admitted piece. |
| Grant copies to whichever step has room, one by one | Not built. A grant cannot be taken back, so early grants would starve the lower priorities. |
| **Two modes, and the scheduler admits each copy** (`15a2357`) | With room for four doubled steps nothing changes. Below that the top priority is charged once, and the notice lists the steps that may not be forwarded. That list is empty where memory is ample, so it costs nothing there. |

The sixth step came from the executors' share. They had a fixed 30%, and the main job plans for a few MB. Data may now take 80%, less
whatever the executors' plan needs beyond 15%. The price is that an analysis with large unplanned values has less room beside a full backlog.

## Cover

A running job keeps its cover as long as it has one credit with it, and otherwise goes on without, as `degraded`. We did not
drop the cover whenever it costs credits: without knowing the past, that rule would also drop it on a tight cluster that has lost nothing.

## Figures

`python -m benchmarks.memory`, with 128 ranks of 3 MB on nine workers, and 522 MB each, which is 6.5 GB to scale. The machine was
busy with other work. [The benchmarks](earlier-figures.md#memory) have the other troubles.

| A worker is paused | 0.4.0 | Lean |
|---|---|---|
| Skipped, with steps of 2 s | 0 of 24 | 0 of 24 |
| Skipped, with steps of 1 s, in each of two runs | 1 of 18 | 0 of 18 |

So at this limit the gain shows only once a failover takes longer than a step. At Halden, where ranks must send 768 MB again, it should show sooner. That has not been run.

## What we got wrong

| Guess | What happened | Now |
|---|---|---|
| The room for forwarding is always kept back | After a suspension had used it, it was kept back again, and the others got no step. | It is kept back only out of what suspended lanes leave. |
| The latest lag never has a second copy | One that was offered before the budget turned lean had. Only a new step frees a lag, and there was no room for one (seed 2000067). | The lag is charged once only if a step would fit beside both copies. |
| A lower priority has paid for its copies | Not if it was the top until a moment ago. Its debt blocked the new top job, and its copies were let in unchecked. A story found it, and no seed. | Copies are admitted against the memory in use, and the top always gets one step if that fits. |
| A copy that fits should be made | A suspended analysis' copies stay for good. They took the room of any later job, and at `close` that of the next run, whose job was refused. | A copy must leave room for a step in each buffer that it frees, and at the end for one step. The next run is charged only for copies that exist. |
| `close` should wait 3 s for room | It delayed `close` for a suspended analysis, and gave up on a merely slow one. | The notice lists the steps that only suspended lanes need, and `close` leaves exactly those, at once. |
| A rank may ask for its oldest steps to be taken over | Those were the ones without room, so it never asked for its lag, and had no buffer to vote with. Offers that no rank could vote for also held the memory that the copy needed. | It asks only for admitted copies, and the window is the buffers that are really free. |
| Two copies always fit once the budget is not lean | The last two workers are never lean, since each holds everything. They copied a whole lean backlog. | Those copies wait for room too. |
| A job that fits keeps its cover | After a loss, the steps of a suspended analysis could fill all the room that cover left. | The budget falls back to one without cover while the top priority would starve. |
| Data may always take 80% | A long backlog then left 15% to an analysis that had had 30%. | Data takes more than 65% only for its first four doubled steps. |

Most of the last six came from random stories with four buffers, in which analyses hang for good, and every other one must still get steps.

## Room for a suspension

In 11 of 360 such stories an analysis of the top priority still starved beside a hung one. They had six causes.

| Cause | Rule now |
|---|---|
| Equals share the room for their lags, but a hung one stays at older steps. | The window keeps back two copies of the second longest lag, up to two steps of it. |
| There was room for one step, and the hung analysis held it. | `submit` refuses several analyses without room for two steps and that lag. A job that is running gives up its cover instead. |
| The room for forwarding assumed four buffers on a rank. | It follows the real number. |
| The last two workers copied a backlog until no step fitted. | Those copies leave room for a step, like the others. |
| Cover was given up only beside a suspended analysis, and a hung one of a lower priority is never in the way, so never suspended. | It is given up beside any hung one. |
| A job that came later was admitted into room that a hung analysis held. | `submit` tries the job against those steps, and names the job to cancel. |

On real workers a recipe's next job was refused after a hang and a kill. The states of its finished analyses were charged four times, beside the room that the next job reserves for them anyway.

Two of the 360 still starve: in one two analyses hang, and in the other a job came before the hang was known. The refusals change the stories, so these are not quite the same 360.
A third stalled with no hang at all. The spare step was kept back although only the next step could free the lag's second copy, so an empty window now takes a step from the reserve.

Covering a lag of any length was not built. It would double the memory for two long lags, and refuse jobs that run well today.
Halden's main job has one lag, and keeps its four credits in 6.3 GB. A second lagging analysis of its priority cuts the window there from three steps to two.

If the lagging one is hung when the run ends, it may hold five steps' room, and the plan then took the next run's job only from 6.9 GB. But three of those steps
are `pending`, so the first promise does not cover them.

| Option | Outcome |
|---|---|
| A window of two steps, so that a hang holds less | Not built. Every healthy run would pay for it. |
| Cancel the hung analysis | Not built. It loses accepted steps, and the analysis may only be slow. |
| Always drop its pending steps at the run's end | Not built. A slow analysis would lose them even where they are in nobody's way. |
| **Drop its latest pending steps, until two steps fit beside the rest** (`b9e6f6e`) | In the simulator, with Halden's ratio of room to step, the next run's job is taken and skips nothing. |

Those steps were first reported as `skipped`. But they had been admitted, and a rank with nothing to send may have had them `accepted`, which breaks the third promise with no fault.
They are now `lost`, like any admitted step that some rank never delivers. The pipeline keeps its leases and only the pieces go, so no verdict is ever taken back.

At first a step could go whenever the run state allowed it no second copy. That did not prove that no rank had been told `accepted`. A rank that the hung analysis does not
read needs no second copy. And a scheduler may allow the copies, and die with the only worker that has heard of it. The simulator lost a step that rank 0 had had accepted in that way,
both to the next run and to a move of the other ranks' only copies. There are now two rules:

- Each rank's end marker names the steps that it leaves undelivered, and a step goes only if all of them name it. So a run that was killed, or that has ranks with nothing to send,
  frees no room, and the next job may be refused until the hung one is cancelled. Holding back `accepted` from such ranks was not built, since they would wait for an analysis that does not read them.
- A new scheduler allows the second copies of any step of which a worker reports a replicated piece. The other ranks then hand it over too.

A rank that holds the GIL sends a piece before its verdict, which a paused rank can hold up for any time. If the job was cancelled meanwhile, its pieces stayed while the others got their room.
In 15 stories they took up to 22% of a worker's room, and none overfilled it, but nothing ruled that out. Workers now drop them at the cancel.

### During a run

We first thought that a run in progress had no need of this, with only 2 of 360 stories starving. But those had five workers, where giving up cover doubles the room.
On 256 it frees next to nothing. With that gain taken away, the others skipped steps in 20 of 93 new stories, mostly because a job came in the 20 s before a hang is known.

So we built the same for a run in progress (`ff76b23`), and then 4 of 96 stories skipped. In one, two analyses hung. In three, the other analysis lagged by two steps and its ranks held the GIL.
We took it out again:

- It took a verdict back while ranks were still acting on it. Some could have the step `accepted`, while the others had it `pending` for good in the middle of a run, and the result said `skipped`.
- Ranks dropped their pieces on one scheduler's word. A takeover just then could have brought the leases back without them. (We saw this by reading, and did not script it.)
- It needed an epoch of its own, in case the analysis woke just then, and a list of such steps in every schedule.
- An analysis that was slow for 30 s lost steps that it would have finished. The simulator's seed 2050182 found that within 200 seeds.
- The limit stayed in the manual all the same.

Without it, the others skip whole steps, with a reason, until somebody cancels the hung analysis. Nothing is lost that way.
Leaving the pieces on the ranks until the analysis wakes was not built, since they would pin the buffers that the others need.

The simulator's check of the stores' memory cannot hold when a partition cuts off three of six workers that have the least memory (seed 2100205), since an offered step cannot be taken back.
Only the seeds with the least memory allow for that, and only until a store holds a step that was offered after the losses.

## What it costs

Under a lean budget `receipt.wait()` returns only when the step has been analysed. Beside a suspended analysis the others have a
window of one step, and `close` leaves the steps that could not be copied `pending`.
