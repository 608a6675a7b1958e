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

The figures of the loaded runs are in [6960](bugs/6960-a-rank-ticks-while-its-mail-lies-unread.md).

## Wrong guesses

- 6722 said that a primary times its heartbeats to the ranks by its own ticks. Only the simulator's did, since it lacked the wall clock. In real processes the moves came from 6960.
- I first took an excuse for an answer to the scheduler's echo. A worker that paused just after one then lost its work only to the heartbeats.
