# Silence moves work, and only evidence gives it up

## Problem

0.3.0 had timeouts that gave things up: a rank after 5 s without a link, a pair of workers after 30 s. Each was some fault's length.
A solver that holds the GIL cannot redial for a whole step, so one paused worker aborted its run, and 7 of 9 accepted steps were
lost. A cut of 40 s turned a published `ok` into `lost`. Longer timeouts would only have moved the border.

## Telling that a rank is dead

A process's death has one sign that needs none of its threads: its kernel closes its sockets. So the question is who holds a socket.

| Option | Outcome |
|---|---|
| The link to its primary alone, as before | It ends with that worker, and a rank that holds the GIL opens no other for minutes. |
| A lifeline to the scheduler | Not built. It takes 4,096 sockets there, and a restart of the scheduler closes all of them. |
| A helper process beside each rank | Not built. Forking is unsafe under some MPI libraries, and the helper can die by itself. |
| TCP keepalive | It gives up on silence too, so it says nothing about a cut. Only a close or a refusal counts as evidence ([links.md](links.md)). |
| **A lifeline to both of its holders** | One worker's loss leaves the other. The standby also tells the rank where to go, so a failover needs neither the scheduler nor the contact file. |

A rank is dead once its machine has closed a lifeline, and no worker has another. A machine that loses power closes nothing. Then the
status names the silent ranks, and the run ends when an operator says so, or when the next simulation is waiting.

We first asked only the rank's two present holders. A review broke that with one reset and one joining worker: the rank moved, its new
standby had never had a lifeline, and the old standby's open one was not heard. Now every worker with a lifeline reports it, and a
primary that hears the rank tells the witnesses to forget the reset (`9eaf075`).

### Where there is no lifeline to close

Two cases were left to silence. A rank that died between the scheduler and its first worker was never missed, and its readers hung. And a waiting simulation ended any run
with a rank that had been silent for 5 s, which a solver that holds the GIL is in every long step.

| Option | Outcome |
|---|---|
| Give up a rank that has not attached after some time | Not built. A solver may take the GIL just after it has made its bridge. |
| Heartbeats from the native sender | Not built. They would wake a thread beside the solver, to say what its kernel says anyway. |
| Ask whether the bulk link is open, which TCP's keepalive ends | Not built. After a failover, a rank that holds the GIL has none for a whole step. |
| Ask the kernel whether the lifeline has been unanswered for 30 s (`905fe61`) | The next simulation waited 35 s after a loss of power, where it used to wait 5 s. An old test caught that. |
| **Probe an idle lifeline every second, and ask whether a probe was missed** (`60af953`) | With real processes in network namespaces, the next run began 8 s after the loss. |

A rank now also keeps its link to the scheduler until a worker has taken it on, so a living rank always has some link. Both cases are then one rule: while a run forms,
or another waits, a rank whose machine answers nobody is given up. A paused rank is no longer replaced by the next simulation, unless its run is aborted already or an operator says so.

## Telling that a copy is lost

The placement lists each pair of workers that may hold the only two copies of something. While both of a pair are silent, nothing is
declared lost, and the status names them. The scheduler keeps dialling them, and a refusal proves a death. `--lost-timeout` has no default
any more; `tailrace give-up` takes its place. The price is that two machines that lose power together need an operator.

## A rank that cannot reach its primary

0.3.0 evicted the worker on its ranks' word, and [suspicion.md](suspicion.md) tells how many rules that took. The fault lies between one
machine and one worker, so now only that machine's ranks move: they take a *detour*, for a term that grows on each occasion.
The first version then refilled the emptied worker with other ranks, which moved data for no gain. It is now left as it is.

## Slow analyses

The 20 s deadline failed every step of an analysis that a failover had slowed from 15 s to 22 s. There is no default deadline now.
What protects the others is suspension ([credit.md](credit.md)), which gives up nothing that was accepted.

## Results

An independent checker, with real processes, saw no step lost in any of the cases above: 0 of 15 with the GIL and a pause of 40 s, 0 of 36
with the scheduler on the small side of a cut, and 0 of 37 with a worker cut off together with its ranks.

It also found that two harmless changes had made a hole. Reads of the contact file backed off to 10 s, to spare the file system, and a
new scheduler waited 0.8 s for old workers. So in 5 of 13 runs a new worker came first, and all jobs were forgotten. Workers now
read at least every 0.8 s, and a scheduler that replaces a contact file waits 3 s.

A second check found that workers stayed away for over a minute after a cut of 128 s had healed. Their link to the scheduler had unanswered
bytes, which stop the keepalive, and TCP's next retry was up to 120 s off. That link now ends after 30 s, and they were back in 3 s.

## Two seeds that we misjudged

Of 15,000 seeds from 500,000 on, 502481 and 507473 failed at `04e72f0`, and we blamed the simulator for both. That was right for 507473 only.
[takeover.md](takeover.md) has the fault behind the other.
