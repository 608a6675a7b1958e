# The word to proceed, and the floor of a rank's sending

## The problem

A rank's elements paused for 12 to 50 ms, so that they would slow neither the ranks that still copy nor the alert. That was too long on S and L, and the target's stall was still above 0.7.0's.

## Where the slowest put's time goes

[A probe](slowest-put.py) reads the kernel's counts around every put. An eighth of the target ran with two cores for 64 ranks and two for the worker, on a busy Xeon. These are two runs' medians, in ms.

| | 0.7.0 | Before | With the word |
|---|---|---|---|
| The slowest put | 35, 41 | 23, 24 | 16, 19 |
| Its own CPU time | 12, 12 | 8.9, 9.4 | 8.7, 9.5 |
| Its wait for a core | 24, 29 | 15, 14 | 9.7, 12 |
| The background threads' CPU time until the last put | 135, 135 | 80, 84 | 25, 29 |
| From the first put to the last | 126, 126 | 83, 86 | 51, 58 |
| Alert | 17, 17 | 19, 11 | 2.5, 2.7 |
| Last result | 576, 573 | 355, 344 | 330, 384 |

The typical slowest put had no page fault, and no wait for the GIL. **It waits for a core, behind the senders of ranks whose pause has run out.** The rise against 0.7.0 did not show at this size.
The last column still had the summaries leave at once, which was undone below.

## The rule

The pause stands in for one fact: the alerts have committed the step. All their ranks have then copied too.
The coordinator of a built-in pipeline that reads only summaries sends `Concluded` down its tree. Each worker then sends `Proceed` to the ranks whose elements it still awaits, and a resting rank's native thread acts on that.
A rank that will be told waits for up to a quarter of a step, and 0.2 s at most. Any other keeps the old pause: one with no such alert, with a solver that holds the GIL, or whose elements an alert needs.
The price is a message for each rank and step. And beside a rank that is late, the others' elements now wait for up to that bound.

| Option | Outcome |
|---|---|
| No pause | A quarter of S had its last result after 17 ms in place of 26 to 28, but the alert after 8 to 9.4 in place of 5.6 to 7.5. The stall rose by a tenth. |
| The worker speaks once it has all of its ranks' summaries | Not built. A pause of 3 ms comes to about the same, and the alert then took 8.5 to 12.5 ms. |
| The run state brings the fact | Built first, and it never fired in time. A commit that the scheduler does not await goes with the next heartbeat. |
| The summaries leave at once, and not after 3 ms (`aa7cb54f`) | **We had guessed that this is free.** It gains the alert 1 to 2 ms. But it wakes the native thread inside `put`. On a busy host S's slowest put took 3.9 and 4.6 ms against 2.5, in turns within one run. Undone. |

## On 32 cores

The EPYC host was short of CPU in most of these runs, so **they settle no stall**. Every answer was right. `aa7cb54f` ran in turn with `6c8c430c`, and has the lending below and the summaries that leave at once. Times are ms.

| | 0.7.0 | Before | `aa7cb54f` |
|---|---|---|---|
| S: stall | | 2.3, 0.43, 1.1 | 3.0, 1.2, 0.75 |
| S: alert | | 25, 7.9, 9.1 | 9.4, 6.4, 5.7 |
| S: last result | | 49, 37, 40 | 42, 34, 31 |
| S: background CPU | | 0.66, 0.71, 0.74 | 0.47, 0.48, 0.45 |
| L: stall | | 30 | 30, 30 |
| L: alert | | 9.3 | 5.8, 4.9 |
| L: last result | | 375 | 316, 371 |
| L: background CPU | | 16 | 16, 16 |
| Target: stall | 124, 103 | 124 | 55, 151 |
| Target: alert | 411, 251 | 79 | 21, 170 |

The host made the target skip steps in both runs of 0.7.0, and in the last of `aa7cb54f`. The final code, whose summaries wait 3 ms again, has not run there.

## The floor of the background CPU

[A bare loop](sending-floor.c) wakes, hashes a piece that is in no cache, and sends it over loopback. These are three runs on the Xeon, in ms.

| | 1 MiB | 48 MB |
|---|---|---|
| A waking and a summary | 0.06 to 0.08 | |
| A waking and the tag | 0.14 to 0.16 | 5.2 to 5.6 |
| With `send` | 0.46 to 0.48 | 17 to 19 |
| With `vmsplice` | 0.26 to 0.31 | 9.4 to 10.0 |
| The product, with 8 and 2 ranks | 0.49 to 0.56 before, and 0.42 with lending | 11.1 |

Fresh pages and the copy into them were three tenths of S's time. So pieces are now lent from 512 kB on, and not from 4 MiB. Each such rank holds a pipe, as those with large pieces do.

## What stands in the way

| Goal | Obstacle |
|---|---|
| The target's stall | The ranks outnumber their cores. With no traffic at all during the copies, the slowest put took 18 ms for 9.7 of CPU time, against 21 with it. That traffic is the schedule that the first rank's timestamp sets off, for 0.45 ms of Python on each rank. Holding it back would delay votes, and was not built. |
| S's last result in 13 ms | The workers take 13 to 25 ms after the alert. Even with no pause, a quarter of S took 17. |
| L's 10 ms of background CPU | The bare loop takes 9.4 to 10.0, of which the tag's pass over memory is over half. Python adds 1 to 2. |
| S's 0.5 ms | The median meets it. One step in eight still wakes Python, and takes about 2 ms. |
