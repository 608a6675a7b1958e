# Who leads

## Problem

In 0.6.0 a lost scheduler stopped everything until somebody started another. That one then had to infer whether the old one had gone on without it: from terms in the epoch's
high bits, the contact file, a list of earlier clusters, a majority that no other scheduler had sealed, and a question to every rank. The old one published nothing while it was "in doubt".
[takeover.md](takeover.md) tells how those rules grew. They left four bugs that no further rule could settle (112, 1088, 1682 and 1728), and a successor waited 10 s for any silent worker.

## Options

| Option | Outcome |
|---|---|
| A supervisor that starts the next scheduler | Not built. It keeps the inference and the 10 s, and does nothing about a pause. |
| Raft among the workers | Not built. Votes need a disk, and two machines have no majority. |
| **A log beside the contact file, appended by `link()`** | The cluster already needs that file system. It is the witness that two machines lack. |

The price is that a failover, and the start of a run, wait while that file system is stalled or full. Runs and legs have since been allowed to [go ahead of it](ahead-of-the-log.md).
A change that can wait, such as a new worker, is put off while a read of the log is overdue, so a stall alone costs a running simulation no step.

## The protocol

**Claim first, then seal.** The design had a stand-in seal the workers first, and append only with enough of them. But then one that is wrong about the scheduler stops healthy workers,
and two of them need an order for their seals. With the claim first, the log numbers the seals. What the design wanted is kept by calling the workers before the claim, which changes nothing on them.

**An entry has two rosters.** A scheduler can die between its append and the install. Treating that epoch as begun would forfeit every state for one lost machine.
Ignoring it is wrong if two holders took it up. So it counts as never begun if one of every two holders was sealed without it, and the entry names the epoch to fall back on.
Without that name, a worker with a much older placement passes for an up-to-date one. That is the planted error "the base is not kept".

**No name is removed.** A scheduler that wakes from a long pause could link a removed number again, and believe that it leads. Checking afterwards that the entry before it still exists
would have needed an argument about NFS's caches. Old files are emptied instead, which costs an inode for each epoch.

**Who won is read, never taken from `link()`'s result,** since NFS repeats a call whose answer was lost. We had no NFS server. The unit tests and the simulator imitate its repeated links and stale listings.

## The model

`tests/model/leadership.py` visits every state. Any action may be put off for ever, which covers pauses, one-way cuts and a stalled file system. Reads may be stale, and one worker may return empty.

| Machines | Schedulers at a time | Entries | States | Broken |
|---|---|---|---|---|
| 2 | 2 | 3 | 30,821 | 0 |
| 2 | 3 | 3 | 58,088 | 0 |
| 3 | 2 | 3 | 464,420 | 0 |
| 2 | 2 | 4 | 742,120 | 0 |

It catches eight planted errors. It has one pair of holders and no ranks, which the simulator adds. We had expected safety to need a majority, or the ranks. It needs neither: sealing one of each two holders is enough.
They only decide which side *should* go on.

## Which half goes on

A half that reaches no rank cannot tell "the other half and the simulation are dead" (1088) from "I am cut off" (112). We had thought this undecidable, and for safety it no longer matters.
If the other half lives, its stand-in takes the log within about 2 s. So this half waits 10 s, counted while the log answers, and then tries. A bad guess costs time, and no data.

**The limit** is that bad guess. The model shows that once one machine has published alone, the other cannot until they meet again. It happens if the side with the ranks has no stand-in that reaches the log.
It also happens between runs, where no rank marks a side and the scheduler's goes on at once.

## Stand-ins

| Question | Choice | Why |
|---|---|---|
| Where does one run? | In a child process of a worker | A scheduler's crash must not take a store with it. Idle, it has 62 MB resident, 35 MB of that its own, and uses 0.3% of a core. |
| What is silence? | No heartbeat from a thread of the scheduler | From the event loop, a job that takes 2 s to plan would depose each scheduler in turn, and never start. |
| Who goes first? | Whoever wins the append | An order would cost a timeout whenever the first is dead too. |
| And one whose own link is bad? | A running worker that still hears the scheduler vetoes the claim | A sealed one has no veto, so a scheduler that reaches too few workers is replaced. |
| And a paused scheduler that wakes? | It takes the lead back | If it exited, a pause of 2 s would break every `tcp://` address and tunnel. |

With real processes on six machines in network namespaces, 32 uneven ranks and 5 s steps. Each figure is one run. Nothing was skipped or lost, and nobody acted.

| The scheduler is | Latest alert, for a fault 20 ms after a put | 50 ms before a put |
|---|---|---|
| killed | 0.07 s | 0.08 s |
| paused | 0.10 s | 0.04 s |
| powered off, with a worker | 0.08 s | 2.16 and 2.55 s, and 2.61 s with two machines |

That last case first took 3.74 s. A successor then waited the full 0.8 s for a worker that its peers had already missed, where it now waits 0.3 s.

## A job that kills each scheduler

The log counts the crashes since the cluster last ran. From the fourth, each scheduler tries without one job, the newest first. An exception could name its job, but a scheduler that runs out of memory names nothing.
At first that job was cancelled, which lost an innocent job's steps. It is now [set aside](bugs/8027-killed-schedulers-cancel-an-innocent-job.md). A job that kills each scheduler only after all copies are in place is never set aside, and costs a takeover each time.

## What the tests found

- We reset the count whenever a scheduler ran without a simulation. One that crashed as it began a run never sent that placement, so each successor found no run, reset the count, and formed the run again.
- A stand-in that took over in its first tick had called the workers with the contact file's token, and then listened with an empty one. It now leads with the token that a worker has accepted.
- A scheduler that was started during a pause found the stand-in answering, and refused to start.
