# How is a busy worker told from a lost one?

## The problem

Four bugs had one shape. Something was late on full cores, a timeout took it for lost, and the repair took more of the same cores.
[6721](bugs/6721-busy-workers-are-evicted-one-after-another.md) evicted workers, [6722](bugs/6722-ranks-leave-a-busy-primary.md) moved ranks, and [6960](bugs/6960-a-rank-ticks-while-its-mail-lies-unread.md) did so for as long as the load lasted.
Each cure so far had measured a delay afterwards, and lengthened the timeouts for the next 30 s. That comes too late for the first long turn, has a ceiling, and leaves a real fault unnoticed for up to 7.5 s.

## The options

| Option | What speaks against it |
|---|---|
| Pulses between all linked workers, in place of the heartbeats | They say nothing about TCP, which can stall alone, and there is nothing left where UDP is blocked. Forty datagrams a second to 255 peers would cost a third of a core. |
| A pulse that its four watchers hear vouches for its sender | It says nothing of a cut between two others. |
| The kernel's acknowledgements show that a path works, and the pulse that a process runs | It needs both for every verdict, and a proxy on the way acknowledges too. |
| **A worker says when it is busy, from the pulse's thread** | It needs UDP, also to the scheduler's port. |

Only the last was built. The verdicts on the others are reasoned.

## The rule

Timeouts already counted the *listener's* ticks, so that a starved process blames nobody. Now they also leave out the ticks that the *speaker* was too busy to run.

1. The pulse's thread compares the loop's ticks with the clock. For every two that are missing it sends an **excuse** to all workers and the scheduler. A calm worker sends none.
2. It does so only while the loop's thread gets CPU time, and for 20 s of one turn at most. So a pause, a blocked call and an endless loop still lose the work.
3. Whoever counts a silence of that worker takes two ticks off it. A cut stops the excuses too, and a link that stalls alone is found by the busy worker's own clock.
4. Ranks hear no datagram. So every complaint of theirs goes to the primary, also those made in a lobby. If the primary has left out heartbeats lately, it upholds only what it has measured itself.

The measure of 6721, its reading of `/proc` in every tick, and its 30 s of slow failovers are gone.
The allowance for the last install's time stays, since without UDP it is all that there is.

## What it gains

| Case, without a fault | Before | After |
|---|---|---|
| 512 bridges in one process and four workers, beside eight busy processes on two cores ([6960](bugs/6960-a-rank-ticks-while-its-mail-lies-unread.md)) | 24 epochs in two minutes, and no step | No epoch, and the test passes in 131 s |
| `growth.py`, 4,096 ranks and eight workers on four shared cores | It began after 15 s. Eight epochs in 25 s moved ranks (6722's entry). | Two runs began after 12 s, with no eviction and no complaint upheld. |
| Its crash and return | Six epochs and two evictions in 0.7.0 (the study) | One epoch each |

These changes were made together, and were not timed one by one. The simulator's stories show the excuses alone.
86 seeds of four scenarios also kept every promise while each worker was busy for 0.3 to 2 s, about every 10 s.

The 4,096 ranks fill those cores, so their alerts still took 3 to 22 s. In one of the two runs the balance took an equal worker for slow, and moved some of its ranks. That rule is unchanged.

## The alert through a fault

`benchmarks.steady` ran 512 ranks of 4.8 MB and ten jobs on a 32-core host, with a fault every 12 s that lasted 4 s. Each of three runs had 84 steps and every fault once, about 0.1 s before a put, which is the worst moment.
That host has no packet filter for bridges, so it cannot cut a machine off. The table has the latest alert, in seconds.

| Fault | While it lasts | After its end |
|---|---|---|
| A worker is killed | 0.22, 0.36, 0.22 | 0.31, 0.77, 0.12 |
| A worker pauses | 0.88, 0.36, 0.39 | 0.13, 0.28, 0.12 |
| A machine is killed | 0.44, 0.28, 0.20 | 0.33, 0.43, 0.20 |
| A machine pauses | 0.60, 0.59, 0.52 | 0.11, 0.10, 0.10 |
| The scheduler is killed | 0.33, 0.32, 0.16 | 0.12, 0.09, 0.13 |
| The scheduler pauses | 0.10, 0.04, 0.09 | 0.37, 0.16, 0.36 |
| The scheduler's machine pauses | **2.25**, 0.53, 0.47 | 0.11, 0.09, 0.10 |

So 250 of 252 alerts came within a second, and every answer was right. The first two runs waited for their host's cores, and their lower jobs skipped 21 and 15 steps.
The one slow takeover was left to the heartbeats. Pulses do not count while copies move, and a machine had returned 8 s before. That is the likely cause, and it was not traced.
Before this change, two runs with faults at random moments had 168 of 168 within a second. A third did not end within its 125 s, on a host that kept it waiting, and left no output.

**The goal is missed on four cores.** With 512 ranks in eight processes, on cores that a test suite shared, a paused worker cost 1.8 to 2.2 s and its return 1.1 to 1.5 s.
With all nine faults, cuts included, 69% of 108 alerts came within a second. Five were skipped, and the latest took 9.4 s, when the scheduler's machine was cut off soon after another worker's return.
The workers were ready 0.6 s after a pause. The rest is the ranks: an epoch costs each roughly 5 ms, in a flat profile, also if its holders stay.

Two designs were considered and not built. Telling those ranks later only moves their cost into another step, and holds up their votes.
The study's second path for summaries would double the ranks' messages, while the ordinary path is enough where each rank has its share of a core.

## A worker that is late alone

The first rule also excused one starved worker among calm ones, for ever ([7160](bugs/7160-one-late-worker-holds-up-calm-ones.md)). A trace of the excuses showed how the two cases differ.

| Case | The ticks that a worker lost in one second, of 10 |
|---|---|
| 4,096 ranks and eight workers on four cores | Mostly 0 to 4 on each. After a move, one lost 10 while the median lost 4. |
| 2,048 ranks and four workers, beside eight busy processes on two cores | Up to 8 on each, and about the same on all |
| One of three workers at nice 19 beside a busy process | 6 to 12 on that one, and none on the others |

So an excuse now counts only while its sender has lost at most twice the median worker's ticks over 7.5 s, and 15 more (`protocol/lateness.py`).
In the last case, with 96 ranks and four steps a second for 30 s, 27 of 120 steps were computed before and all 120 after (one run each). The longest gaps were 4.2 and 4.8 s.
That worker was tried again twice in that time, and lost its work again each time.

| Other option, only reasoned | What speaks against it |
|---|---|
| The scheduler benches whoever is much later than the rest | One that is often a little late holds nobody up. Refusing its excuses moves work only if it is silent too. |
| Comparing with the latest other worker | Two workers on one starved machine would excuse each other. |
| Comparing the ticks of the same moment only | On full cores the long turns come one after another, and a worker that waits for another is on time. |
| Judging during a repair too | The standby of a lost worker may alone be busy, and one loss would hasten the next. |

If most workers are starved, the calm ones still wait for them. A worker that first fell behind during a repair was excused until that had ended, which [a later comparison](patience.md) changed.

## Wrong guesses

- 6722 said that a primary times its heartbeats to the ranks by its own ticks. Only the simulator's did, since it lacked the wall clock. In real processes the moves came from 6960.
- I first took an excuse for an answer to the scheduler's echo. A worker that paused just after one then lost its work only to the heartbeats.
