# What `accepted` means

## Problem

In 0.3.0 `accepted` meant that the rank and one worker held the piece ([second-copy.md](second-copy.md)). But every batch job
ends with its ranks being killed. If one worker failed around then, up to 17 of 24 accepted steps were lost. An accepted step
must not need its rank, and yet each byte should cross the network only once.

## Options

Two things make a step safe without its rank: two workers hold it, or nobody needs it any more.

| Option | When a step is `accepted` |
|---|---|
| Forward | The primary has passed the piece to its standby, with every earlier piece that the step lags to. |
| **Wait for the commit** | Every analysis has committed the step, so its results and states are on two workers. |

Both are in the tree since `5399d13`. Forwarding serves a rank that asks for its verdict, needs its buffers back, or closes.
So `python -m tests.promises.main_job` measures one by default, and the other with `--wait always`. These are single runs of
6 ranks of 48 MB on 3 workers, in network namespaces on a busy machine.

| | Forward | Wait for the commit |
|---|---|---|
| Bytes that ranks sent, for each byte put | 1.002 | 1.002 |
| Bytes that workers sent | 1.003 | 0.001 |
| Median stall, ms | 103 | 3.7 |
| Median delay to the alert, ms | 88 | 70 |
| Puts that returned `accepted`, of 72 | 29 | None waits |

## Choice

A large run's default `put` returns `pending` after its copy, and the receipt turns `accepted` with the commit. Forwarding doubled
the traffic, and still left most puts `pending` at their timeout. A small run (32 ranks and 4 MiB a step at most) forwards and
waits, because that costs it little, and programs written for 0.3.0 expect `accepted` from `put`.

The price is that `accepted` comes later, by the analysis' time. A step that is still `pending` when its simulation dies is
normally analysed all the same, because a primary forwards all that it holds of a rank whose link has closed.

## What we got wrong

| Guess | What happened | Now |
|---|---|---|
| A worker that loses a rank to another should hand its pieces over | It sent them to both new holders through its own link, which was often why it had lost them. On virtual machines that congested the next worker, and results stopped for 26 s. | A piece that its rank still has is dropped, and the rank sends it again (`1899401`). |
| A lower job's backlog can be forwarded once the rank is short of buffers | A rank that holds the GIL acts only inside `put`, so that was a step too late. The higher job skipped 6 steps of 60. | Forwarding starts when the last buffer is taken, and leaves out the two newest steps. |
| A step whose keepers are both gone is `lost` | A reader had seen it as `ok`. | Such a step raises `ResultsMissed` (`ce1a0e2`). |
| A lone worker's one copy is enough | It went on saying so while sealed, when a second worker had already come (seed 315). | A lone worker secures nothing during a seal. |

## A step with nothing to send

Such a step used to be `accepted` as soon as its rank knew the verdict, since there is no data to lose. But the verdict itself, and the fact that the step
was put, could die with the rank. Scripted runs showed both: an accepted step with no result, and a step that one rank had as `accepted` and another as `skipped`.
The simulator had been taught to excuse the first.

| Option | Outcome |
|---|---|
| Keep the relay tree's root off the scheduler's machine, so that two machines know every verdict | Not built. It constrains where rank 0 goes, and does nothing for the step that nobody knows was put. |
| Report every admitted step of an aborted run as `lost` | Not built. It invents up to 32 steps that no rank may have reached. |
| Always replicate an empty copy, as rank 0 does with its timestamp | Not built. By count it more than doubles the messages of every rank outside the contract, in every step. |
| **An empty copy that is sent only if somebody waits, or the rank leaves** (`905fe61`) | The special case is gone: a step is accepted by its commit, or by two copies. A large run sends nothing more. |

A step that no analysis asks for has no commit. It is accepted once the schedule no longer lists it, which shows that every rank has heard the verdict.
The price is that such a `put` returns `pending` in a large run, like every other. In a small run it waits for one round trip to the standby, as rank 0 always did.
