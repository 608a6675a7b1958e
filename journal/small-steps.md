# Small steps from end to end

## The problem

The goals for shape S were a last result in 13 ms, 120 steps a second, and 0.7 ms of a rank's CPU. With pieces of 64 kB the goal was 300 steps a second.
After [the work on a store's wakings](wakings.md), S held fewer steps than in 0.6.0, and a rank of L took 18 to 21 ms where it had taken 12 or 13. **All four goals are still missed.**

Unless it says otherwise, a figure is from half of S: 32 ranks on six cores, and two workers with two cores each. The other cores of that AMD EPYC virtual machine were busy. Every answer was right.

## One step

This is the quickest of 30 traced steps. The times are in ms from the first `put`, which is taken as 3 ms before the first summary.

| Time | What happens | What it waits for |
|---|---|---|
| 3 to 8 | The stores get the summaries. | A timer of 3 ms, and then five ranks' threads on each core. |
| 8 to 11 | The alert is merged, copied to the standby and sent. | Six hops between processes. |
| 12 to 21 | A store reads 16 pieces. | A timer of 12 ms, and then 0.4 ms for each piece. |
| 21 to 26 | The PCA works through them. | It got no core from 13 to 20 ms, beside the store and the other analysis. |
| 26 to 29 | Its last task runs. | The decomposition, and two pickles. |
| 29 to 32 | The result is committed and sent. | A round trip to the standby. |

## What limits the rate

We had suspected a window or a timer. It is the CPU: at 62 steps a second, a store took 75% of a core and its executors 85 to 100%.

### A backlog feeds itself

Runs often failed well below that rate, in their first second. The store then used a whole core, its executors had a fifth to a half of one, and the rest was idle.

A store has eight steps' buffers ready. A fresh MiB costs it 1.0 to 1.2 ms, against 0.1 for a used one. So each further step of backlog costs about one more step's time.
A store that was behind also read without any limit, and so took in several steps of one rank while the executors lacked another rank's earliest. The ranks, for their part, [allocated huge pages](late-buffers.md).

To show it at will, we stopped one store for 0.12 s during 130 steps at 50 a second.

| | Steps skipped | The worst alert, ms |
|---|---|---|
| Before | 18, 9, 19, 15 | 1,014, 780, 1,071, 781 |
| A store that is behind reads one piece from each link in a turn (`cb2735d9`) | 25, 12, 19, 5 | 1,011, 314, 890, 294 |
| **And ranks allocate one buffer at a time** | 0, 7, 15, 0 | 248, 353, 363, 219 |
| In place of that, ranks allocate all their buffers at the start | 8, 30, 0 | 299, 406, 401 |

The first two rows ran in turn, and so did the last two. In the second row's slow runs, the ranks were busy allocating.

## The links were still paced

A profile of L's sender showed `tcp_pace_kick`. Every socket [asks for Reno](transport.md) to be rid of BBR's timers, but it asked only once it was connected. By then BBR had switched pacing on, and the change of algorithm left it on.
Sockets now ask before they connect or accept (`0d3ccfd3`). A system whose default is not BBR gains nothing.

| CPU ms a step, in turn | Before | After |
|---|---|---|
| S: a rank's threads | 2.11, 2.07 | 1.85, 1.78 |
| S: a store | 27.0, 25.8 | 24.6, 24.8 |
| L, 16 ranks: a rank's threads | 14.8, 15.0 | 14.4 |

We had expected L to gain most, since a bare sender of 48 MB went from 7.3 ms to 4.0. But that figure depends on which end's core happens to run TCP, and whole runs did not bear it out.

## Less Python

These are CPU ms of one worker for a step, at 30 steps a second, in turn.

| | Its executors | Its store | The last result, ms |
|---|---|---|---|
| Before | 14.9, 15.9, 16.3 | 14.4, 15.4, 16.2 | 24.8, 24.0, 25.0 |
| Executors keep three files of `/proc` open, and repeat less for each piece (`93f094b5`) | 15.0, 13.0, 14.4 | 15.2, 13.5, 14.8 | 23.2, 21.9, 22.8 |
| The store tests for its commonest messages first (`9f7a0ecd`) | 14.1, 14.5 | 14.1, 14.9 | 22.3, 23.4 |

The unchanged store drifts as much as the executors gain. Against it, they gain about 4%. The store's own change does not show.

## Beside 0.6.0

`082635d1` and `bddaffea` ran in turn on a machine of their own, with the whole shapes and `--pin`. S had 20 steps of 0.24 s, and L four of 2 s. A rung of the ladder lasted only 3 s.
The host held the cores back in all runs, which spoilt the first and third of 0.6.0.

| | 0.6.0 | Now | Goal |
|---|---|---|---|
| S: the last result, ms | 50, 34, 42 | 30, 32, 33 | 13 |
| The alert | 35, 9.7, 26 | 7.8, 7.8, 9.1 | |
| The worst alert | 81, 56, 71 | 23, 28, 41 | |
| The stall | 3.3, 0.50, 1.4 | 0.71, 0.59, 0.73 | |
| A rank's CPU | 2.5, 2.1, 2.4 | 1.8, 1.9, 1.9 | 0.7 |
| The workers' CPU | 215, 154, 186 | 174, 185, 192 | |
| Steps skipped of 135, at 45 a second | 75, 0, 8 | 0, 0, 9 | |
| Of 202 at 67.5, where 45 held | 19 | 6, 23 | None at 120 |
| L: a rank's CPU | 15.4, 12.3, 14.4 | 17.9, 17.3, 16.2 | That of 0.6.0 |
| The stall | 34, 26, 30 | 32, 34, 35 | |

On half of S, two runs each held 67.5 steps a second, while 0.6.0 skipped at 45. The stalls there were 0.39 and 0.44 ms, against 0.41 and 0.39.
With 64 kB, three runs held 80 and not 120, while two of 0.6.0 held 40 and not 60.

## What did not help

Most of these are single runs.

| Idea | Outcome |
|---|---|
| The rank's thread wakes after 1.5 or 0.5 ms, and the elements pause for 10 or 8 | At best the last result took 27 ms in place of 34. But the worst stall rose from 0.8 ms to between 2.1 and 5.9, and one alert from 9 ms to 14. |
| Huge pages for the heaps of stores and executors | A store took 14.8 ms against 14.7. |
| Segments are confirmed only every 4 MiB | A store took 16.0 ms, and a rank 0.98 against 1.00. |
| A thread faults in small buffers, at the store's priority or the executors' | A cold start still skipped steps. |
| A reserve of 16 steps, in huge pages | So did this, and the reserve was still being made as the run began. |
| `MADV_POPULATE_WRITE` for a fresh buffer, with or without `fallocate` | A MiB took 0.8 to 1.2 ms, against 1.0 to 1.2. |
| A cache for a worker's shares of memory | It saved under half a percent, and gave stale shares to tests that change the constants. Taken back. |
| A commit's progress report does not count the votes again | Not kept. By the profile it saves a store about 1%. |

## What stops it

| Process | CPU ms a step, at 40 a second | The interpreter's share | The native kernel's, or the copy's and the checksum's |
|---|---|---|---|
| A store | 14.7 | 58% | 9% |
| The growth rate | 6.1 | 56% | 25% |
| The PCA | 7.8 | 44% | 34% |
| The alert | 3.0 | 77% | |

Two cores have 17 ms for each of 120 steps a second, and these add up to 32. A worker makes 11,000 calls of Python functions in a step. The costliest of the store's is the write to a socket, with 15%, and no other has over 3%.
So the rate needs a path from the socket through the tasks that runs no Python for each rank. The last result cannot come before 20 ms while the elements wait for the alert and then take 9 ms to read.

A rank makes 280 calls in a quick step, in two or three wakings. A rank of L spends 3.3 to 3.7 ms on the checksum, which is about what it has lost since 0.6.0.
Merely reading those 48 MB takes 2.2 ms, so only hashing inside `put` could win much of that back.

[The solver with an allreduce](allreduce.md) was not timed again on a quiet machine. In a trace of its ten jobs, a rank got one to three schedules a step. Holding back those without an offer would save about 0.4 of its 5.5 ms, and was not built.
