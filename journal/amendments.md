# Jobs come and go without an epoch

## Problem

In 0.3.0 every change was a new epoch ([recovery.md](recovery.md)), which voids all work in progress. We had judged that by a kill that cost 0.1 s.
But with a submit or a cancel every 2 s, an analysis that needed 3 s a step published nothing for 50 s. The job's document also went
through the scheduler to every worker. With one constant of 252 MB we measured 680 MB there, and healthy workers were benched.

## Changing the jobs

| Option | Outcome |
|---|---|
| An epoch that keeps the work of lanes whose workers stay | Not built. Links last one epoch, so every value in flight would need a retry and a check for duplicates. |
| An epoch for each job | Not built. A failover would then be one seal for each job. |
| **An amendment**: the same placement with other jobs, and a revision number | No link closes, and no other lane's executor hears of it. |

Beside 17 submits and cancels, a 3 s analysis took 2.998 s a step, against 2.994 s alone.

The cost is that workers no longer change at one moment. An amendment comes straight from the scheduler, and ledgers come down the tree, so either
may be first. Three rules follow. A job starts only once the tally shows that every worker has its revision. Nothing of a job is passed to a
standby before the ledger shows the same, or the standby would drop it as unknown. And a job's track stays until every worker knows of its end.

A new job may still cause an epoch, if moving ranks takes a fifth and 4 MiB off the busiest worker's step.

We first let `cancel()` withdraw the job from steps that were already admitted. Verdicts are final, so it now names the last such step instead.

## Large programs

| Option | Outcome |
|---|---|
| The scheduler sends each worker its own share | Not built. The scheduler would hold and unpack the program, in the loop that answers failovers, and lose it in a restart. |
| The client sends each worker its share | Not built. A worker that takes over ranks later would need the client. |
| **Fragments at the lane's two keepers** (`223bb57`) | They are items like any other, so the one recovery path keeps them. Each worker fetches those of its own ranks. |

With the same constant the scheduler sent under 1 MB, nobody was evicted, and the alert beside it had 29 steps of 29.
Programs of up to 4 MiB stay in the job's document, which saves them a round trip.

We then charged the keepers' copy to the executors' share of memory, and that very job was refused. It lies in the store, and is charged there (`97fd4c9`).
