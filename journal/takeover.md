# A scheduler that has been out of touch

The [leadership log](leadership.md) has since replaced the question to the ranks, and the waits for workers of which a new scheduler knows nothing.

## Problem

0.4.0 had one rule for ending a seal: go on 0.8 s after the last report. That suits a scheduler that hears nearly everybody. A reading of the code
found three ways in which it fails a scheduler that hears nearly nobody, each with no second fault.

| Case, with real processes | 0.4.0 | Now |
|---|---|---|
| A worker is paused before a job is submitted, and reaches a restarted scheduler 2 s before the others. | Its placement had no lanes, so nobody seemed to be needed. Every job was erased. | 0 of 130 accepted steps missing |
| The scheduler is cut off for 20 s. TCP brings the links back seconds apart, and then one worker crashes. | It had gone on with the first worker alone. Up to 11 steps were lost. | 0 of 305 |
| The scheduler's machine is lost with its workers. | It could not rule out that they had gone on, so it forfeited every state. | 0 of 90 |

We had seen the second as seed 502481, and blamed the simulator, whose `is_repaired` was indeed wrong during a seal. Mending only that would have hidden
the fault. The third was in the manual as a limit, although it is the layout of our own Slurm example.

## When is a scheduler out of touch?

It cannot measure its own links, but it can see what the reports add up to. It is in touch if a majority has answered, or if a worker that answered
accuses one that did not. So a real failure is handled as fast as before. Otherwise it waits until every known worker has reported or refuses a connection,
or until none has returned for 10 s. It also drops the accusations, which date from the same trouble.

A plain longer timer would have had to cover TCP's back-off, up to the 30 s after which a worker gives its link up. Instead the scheduler's probe now carries
its epoch, and a worker that is behind dials afresh. Ten seconds is a judgement: it is what one silent worker now costs after a restart of the scheduler.

## Which placement is the latest?

| Option | Outcome |
|---|---|
| Both keepers of some lane have reported, as in 0.4.0 | Lanes come and go within an epoch, so a stale placement's lanes prove nothing. With none, it proved everything. |
| Wait for every member | Not built. One worker without power would stop 255 others until an operator came. |
| One worker of every pair must answer the old scheduler, and both of some pair the new | Not built. Any two neighbours that fall silent would stop an idle cluster. |
| A majority of workers | Not built. One machine with three of four workers is a single fault, and would leave no majority. |
| **A majority in which each machine counts as one** | A scheduler may go on with half, so two machines still survive the loss of one. A new scheduler needs more than half. |

A worker counts only if no earlier scheduler has sealed it since, because its report may have gone into a placement that never reached it.

Two machines have no majority without each other, and there the ranks decide. No step is admitted without every rank's vote, and every rank has a lifeline to
both machines. So the sealed workers ask their ranks, and a rank that answers promises to follow no earlier epoch. Without that promise, the old scheduler
could take the ranks away a moment after they had answered.

| The ranks' answers | The missing workers are silent | They are dead or given up |
|---|---|---|
| All have stayed, or some have and the others have ended | Go on | Go on |
| One has stayed | Wait, since a lone worker may have accepted another rank's piece | Go on, since no step was admitted |
| None has answered yet | Wait | Wait for one, unless the ranks are given up |
| All ended while they had their lifelines here | Wait | Go on |
| They have moved on | Wait | Forfeit the states |

We considered installing at once, and forfeiting later if a rank turned out to have moved on. That evidence would have had to survive further epochs, and a silent
machine needs the question before the install in any case.

One more change was needed. A worker without ranks did not vote, so steps could be admitted that it had never heard of, and 0.4.0 forfeited the states if only such
workers were left. With one rank and two machines, that is every second loss of a machine. Now every worker votes.

## What the simulator found

Seeds from 1,000,000 on draw faults while no job runs, workers that return in any order and seconds apart, a crash just after the scheduler's cut has healed, the
scheduler's machine lost in four ways, and arrays of different `every`. With the simulator of `bb4a98b` on the source of 0.4.0, 27 of the first 400 fail.

| Fault in 0.4.0 | A seed that finds it |
|---|---|
| A stale worker erases the jobs | 1000256 |
| The first worker back is installed alone | 1000325 |
| States are forfeited with the scheduler's machine | 1000008, and most of the others |
| `accepted` before an earlier time label is safe | 1000147 |

One of the 27 was the checker's mistake (1000266): a rank with nothing to send is told `accepted`, and dies with the others before any worker hears of the step.

The same draws then found more holes, some of them old ones that the longer waits had widened.

| Hole | Now |
|---|---|
| A machine loses power, so the surviving worker keeps its link to the dead scheduler for 30 s. A new worker and the lost ranks formed a new run meanwhile, which erased the jobs (3 of 780 seeds at least, such as 1000157). | A rank says that it still hears a holder, and no run forms then. A worker whose accusation has no answer for 7.5 s dials again. |
| In the same gap, a cancel was granted for a job that the scheduler had yet to learn of (1000226). | The client is made to ask again. |
| After a long seal, all of a run's ranks wait at the scheduler. It took them for a second simulation, and gave up a rank that had been silent (1001136). | Only other ranks count as one. |
| Offers inherited without the root were withdrawn as soon as one rank was closing. Steps before them then had no status, though every rank was there to vote (1500046, 1000878). | They wait for every rank's vote. A loss is in doubt only where state was forfeited. |
| The question to a rank was overtaken by the new placement, and turned the rank away from its new primary for 7.5 s. A scripted test found this one. | A rank heeds it only for an epoch that is new to it. |

## A verdict that dies with a rank

Seed 1003402 lost a rank together with the scheduler's machine, and readers got `ResultsMissed`. We first took that for an imprecision, and let the simulator allow it for steps
that were not accepted everywhere. A scripted test then held back one ledger from the surviving worker, and a step that its only rank had been told was accepted went missing too.
The new scheduler had it as an open offer, and a dead rank cannot vote again.

| Option for an inherited offer that a dead rank had voted on | Outcome |
|---|---|
| Call it unknown, with every step before it (6eadc2d) | It breaks the first promise. In that seed it also blanked 33 steps of one analysis. |
| Admit it in any case | Not built. The dead rank may have been told `skipped`, while the others are told `accepted`. |
| **Admit it on evidence, and else skip it** | Ranks send only admitted steps, so a copy on any worker is proof, and every accepted chunk has one on a survivor. A rank that heard the verdict says so too. |

At first only serving workers gave that evidence, in their progress reports. If the one survivor with a copy was being retired, an accepted step
was skipped, in 8 of 8 scripted runs. So every worker now also names its copies' steps when it answers the seal.

A rank that holds the GIL now sends a piece before its verdict ([gil-failover.md](gil-failover.md)), so only a replicated copy counts as proof. A rank with nothing to send leaves an empty one ([accepted.md](accepted.md)).

## Between two runs

With no simulation running, nobody but the old workers knows that they exist, so a scheduler that replaces a contact file waits for the first of them. We thought that 3 s were enough.
With real processes in network namespaces they were enough after a crash, even 19 s later. But a machine that loses power closes no link, and an idle worker may need TCP's 30 s to notice.
A new worker and the next simulation formed a run after 3 s, and the job with its results was gone.

| Option | Outcome |
|---|---|
| List some workers in the contact file, and call them | Not built. It would need no timer, but the file would change with the cluster, and a replaced scheduler could overwrite its successor's. |
| Always wait 40 s | Not built. A leftover contact file is the usual way to start a new cluster. |
| **Wait 40 s only if the earlier scheduler's machine is silent** | The wait ends with the first old worker. The same case kept its results. |

The same runs showed that the workers beside a scheduler that was merely cut off stayed with it for good, since it still answered at the address that they remembered. A worker that
hangs up on its scheduler now reads the contact file again. With two and with three machines, results were back 20 to 26 s after the silent loss, and none of 640 accepted steps was missing.

Clients had the same fault, which a soak with long cuts found. A `cancel` that left just after the scheduler was cut off raised 300 s later, although the scheduler had been in reach
for 4 s after 104 s, and another `cancel` had got through then. Such a request is answered only once it has taken effect, so the client waits patiently, and TCP's retries are soon minutes apart.
A client's link now ends after 30 s without an acknowledgement, as a worker's does. After the silent loss of the scheduler's machine, `cancel` took 31 s, and before that the client's whole timeout of 60 s.

### Workers that are later still

Each of these waits has an end, and old workers that came after it had their jobs erased by a run that had none. We first wrote that down as a limit.
But the waits were never the fault. The rule that the latest epoch wins was, since it let an empty placement beat a full one.

| Option | Outcome |
|---|---|
| Longer waits | Not built. They only move the border, and delay every new cluster that finds a leftover contact file. |
| A cluster's id in the placement, and a merge of two clusters' jobs | Not built. Both may have a campaign of one name, and a job's states lie where its own placement says. |
| **A placement that has never had a job gives way to any that has** (`f5ff82a`) | One more term in a sort key. The revision already counts the changes of the jobs. Nothing is offered without a job, so the run that is dropped has nothing to lose, and its ranks form another. |

With real processes, two old workers came back 12 s after a new worker had formed the next run. The first step was admitted 0.7 s later, and the campaign's sum went on from its checkpoint.
The waits stay, because they keep a client from being told that its job is gone, and from submitting it anew. If it does so while all old workers are silent, there are two clusters, and the later one wins.
That takes the loss of the scheduler and of every worker.

The simulator (seed 1050596) then showed something that we had not planned. If the new run is made of the old run's own ranks, they go back to the old run with its workers, and its state goes on.
The steps that were pending when they left stay so, and are `lost` unless the workers have them. We kept that, since the alternative is to abort a run that can go on.

## A dead worker's last words

With two machines, the scheduler's was cut off, went on alone, and had its processes killed. Then the cut healed, and the states were forfeited, although no rank had ever
reached the lone worker. Its kernel had kept the new route and assignment, and delivered them. The ranks followed, let go of the surviving worker, and so seemed to have moved on.
The wrong rule was that receiving an assignment means working under it. The simulator had missed it because its cut-off workers always lived to see the cut heal.

| Option | Outcome |
|---|---|
| A rank counts as moved on only once it has heard of a new admission | Not built. It may have voted without hearing the verdict, so one rank that stayed would no longer prove anything. And a queued schedule can make it drop a piece that only the dead worker has used. |
| A rank votes at once, but keeps its old links and copies until the primary answers | Not built. It needs a third answer to the new scheduler's question, and a condition in three places. |
| The lone worker closes its ranks' links, so that they dial afresh | Not built. A rank that died just then would leave no evidence of its death. |
| A ping before every epoch's route | Not built. Every rank that holds the GIL would wait for one more round trip in every epoch. With two serving machines, one survives to speak for the epoch anyway. |
| **A ping first, only when one machine serves while workers are silent** | A dead worker's queue then holds nothing that changes a rank. |

| Case | Before | After |
|---|---|---|
| Simulated, with 2 or 4 workers and 1 or 4 ranks | 48 of 64 runs lost accepted steps | 0 of 64 |
| Real processes whose ranks hold the GIL | 4 of 4 runs forfeited states | 0 of 3 runs, with 13 such faults |

On real processes it is a race, since a heartbeat that reaches the dead socket first resets it. Ranks that did not hold the GIL won it in all of 16 faults here, though not in the runs that first showed it.

At first a rank waited for its route for a fixed time after a ping. The dead worker's ping then held up one `put` for 150 ms. The wait now ends with the link, and the worst was 41 ms.

## `accepted` and the time label

A rank accepted a step without a piece at once, as nothing could lag to its earlier pieces. But rank 0 sends every step's time label, and a lag needs the earlier labels,
which travel with earlier pieces. Now only a step that sends nothing at all is free of the earlier ones. Securing every label at once would have been more exact, but it wakes
rank 0 once more in each step.
