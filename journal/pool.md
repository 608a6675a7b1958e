# A pool of small clusters serves a scan

## The problem

A cluster serves one simulation. Eight members of a scan on one cluster had 100, 75 and six times 0 of their 100 steps analysed. A cluster for each took 136 processes and 3.8 GB, and nothing joined the results.
A review had compared three designs, and chosen the pool, since it leaves the three state machines as they are. This entry has the decisions inside the pool.

## Who decides

| Option | Verdict |
|---|---|
| A log of assignments, appended by `link()`, as the review proposed | Not built. It grows with the members, and a log that is trimmed lets a slow writer append an old number again. |
| One agent holds a lease, and replaces one small file | Chosen. A plan only hands out memory and cores. Two planners at once can start a member twice, but each cluster has its own leadership log and each recording its own lock, so no result depends on the plan. |

Ages are judged by the file server's clock: a planner compares each file's time with that of its own machine's file.

## Ending a member without losing a restart's steps

A restart may join a cluster at the very moment at which the pool finds it idle.

| Option | Verdict |
|---|---|
| Check, and then `stop` | A step that is accepted between the two is lost. |
| Grant each launch's id before its rank 0 may dial | It needs a lease for launches that die, and a rank that is paused past the lease has the same race. |
| Retire all workers, which stay while anything is unsaved | Safe, but the workers of a dead agent get no signal, and a run that has slipped in skips every step. |
| `Stop` names the placement's version, and the scheduler refuses if it has another | Chosen. It is two lines in the scheduler's shell. The pool judges one placement, by the rule that retiring workers already use. |

## Results that are not kept

Without `keep` nothing may go to disk. Holding such a member's place for good would let one job with a safety alert block a whole scan, and freeing it at once would leave `Pool.table` empty.
So it stays until another member waits, and longer only for an unsaved state.

## What an idle member costs

Each row adds to the one above. They were measured with three members on a machine whose load was over 100, so the times are only rough.

| Way | Private memory of a member | Launch to first `accepted` |
|---|---|---|
| An ordinary cluster of two workers, without a recorder, as the review measured it | 330 MB | 5 s of CPU |
| All processes are forked from one that has everything imported, and so is each worker's own fork server | about 185 MB | 1.9 s |
| The stand-ins are forked too, at 6 MB in place of 31 | about 143 MB | 1.7 to 2.0 s |
| `gc.freeze()` before the forks | no change | |
| `malloc_trim` before the forks | no change, so it was left out | |

I had guessed that garbage collections copied the shared pages. But half of each server's 25 MB is in the C heap, whose holes it fills.

One fork server for all members' executors would save about 4 MB a member, but its end would then touch every member.

## At scale

`benchmarks.scan --members 600 --steps 10` had not ended within 250 s in three runs on 32 quiet cores. Once it printed its progress, it proved slow and not stuck.
The agent is one Python process, and it spent about 0.2 s on each member. `multiprocessing` polled every child at each start, the agent did so twenty times a second, and `psutil` read several files for each look at a process.

| Change | What it gained, on four cores of a busy Zen 5, in one or two runs each |
|---|---|
| The agent forgets its children, and reads `/proc` itself | Its CPU for a member fell from 0.20 s to 0.14, together with the next change. The two were not timed apart. |
| The scheduler is told how many workers come, and so does not wait 0.8 s for others | A first step alone took 1.1 to 1.2 s in place of 1.75 to 1.85. |
| The fork server fills its C heap's holes | An idle member, which had grown to 172 MB, took 136. The holes were only 0.8 MB, but each costs a copy a whole page. |
| It also sets up TLS once, and imports what members imported late | 129 MB. |

With all of them, on the quiet host (32 older EPYC cores), 64 members at a time of 10 steps: after 30 s, 142 had ended in place of 64, and a first step took 5.1 s in place of 14.8.
That is one run each, and the later one had its files in memory. On disk its progress was not captured, but its last members were starting after the same time.
I had guessed that the disk was the limit, since a member of 10 steps makes about 400 calls of `fsync`.

All those members had one length, so they kept starting in waves of 64. The benchmark's members now differ in pace, and the first wave is timed apart. One run of `python -m benchmarks.scan` at `ff43a9b3` on that host:

| Figure | Measured | Goal |
|---|---|---|
| 1,000 members of 30 steps, 64 at a time | 330 s at about 72% of the cores; all 30,000 results right, and no skip | Met |
| Launch to first `accepted`, alone | 1.57 s | Met: 2 s |
| The same, beside 63 others | Median 2.5 s, 99th percentile 5.2 s; 8.1 s when 64 start at once | Missed |
| An idle member's memory | 123 MB | Met: 150 MB |
| An idle member's cores | 0.079 | Missed: 0.05 |
| CPU for a member's whole life | 4.2 s in the pool, of which the agent has 0.19; 2.15 s in the simulation's own Python | |
| The pool's own memory | 208 MB before, and 255 after | Unclear |
| Files left, beside each member's description and report | 7, as after 9 members | Met |
| `Pool.table` | 26 s | |

A member waits for its analysis before its first step, so "no skip" holds only from then on.
Of the 47 MB that the pool grew, 25 are the cache of TLS contexts, which stops at 1,024. The rest was not traced.
An idle member's time is nearly all wake-ups: 0.015 cores in the scheduler, 0.024 and 0.018 in the workers, and 0.010 in the recorder.
A running member's largest cost is its recorder, whose append of one number takes 40 to 47 ms, most of it in Zarr. That was left as it is.

A launch that ends in the queue left a file for good. The planner now removes a member's launches when it leaves the plan, and a rank that was only paused writes its own again before it dials.

## The two missed goals, again

All of this ran on four cores of a busy Zen 5, and none of it on the quiet host. **The goal for an idle member is still missed, and that for a first step is not shown to be met.**

### What an idle member wakes for

These are one member's figures over 8 s, from the kernel's counts for each thread.

| Process | CPU, ms a second | Wakings a second, without pulses | What for |
|---|---|---|---|
| The root worker | 20 | 40 | 10 ticks, 5 probes and 2 confirmations from the recorder, and heartbeats |
| The other worker | 15 | 34 | The same without the probes, and the recorder's polls |
| The scheduler | 13 | 29 | 10 ticks, 2 questions from the agent, heartbeats, and looks at its files |
| The recorder | 9 | 31 | 5 looks at the root worker, and its polls and confirmations |
| Both stand-ins | 3 | 20 | Heartbeats |

Pulses wake a thread of each worker and of the scheduler 40 times a second, for 5 ms of those 60. The agent adds about 17 ms a second for all its members, and a little for each.
The profiles are flat. A waking of an event loop costs about 0.5 ms, whatever it does, so only fewer wakings can help.

| Option | Verdict |
|---|---|
| A recorder's probes and confirmations no longer make a store's next tick a full one | Chosen. An idle store has 2.5 full ticks a second, where the other worker had 4 and the root more. Both workers together took 33 ms a second in place of 35 and 36 with one member, but 34 in place of 35 with four. The benchmark shows no gain. |
| The recorder looks less often while the run stands still | Not built. It might save 9 ms a second, but it would delay the save of a checkpoint and the answer to SIGTERM. |
| Workers and the scheduler skip ticks, as a stand-in does | Not built. Only this could reach the goal, but their ticks read the pulses, so a failover would begin later. |

### Where a first step's time goes

A trace of one member alone showed these stretches.

| Stretch | Seconds |
|---|---|
| The simulation's Python starts | 0.27 |
| Rank 0 waits for a tick before it asks for a place | 0.10 |
| The pool plans, and starts the scheduler and the workers | 0.18 |
| The recorder starts, and submits the job | 0.11 |
| The rank finds the cluster, and the run forms, which takes up to two of the scheduler's ticks | 0.19 |
| The job is compiled and loaded | 0.21 |

Rank 0 now asks at once, 2 ms after it has described itself. But it looks for its cluster only every 0.2 s, so a start gains either that or nothing. Eight single starts before and after showed no difference.
Looking at every tick would double what a long queue costs the file system, so that was left.

The benchmark's build was also at fault. It compiled only Tailrace's modules, and `PYTHONDONTWRITEBYTECODE` was set, so every member compiled NumPy again. The figures under "At scale" probably include that.
`pip` compiles what it installs, and `uv sync` does so with `--compile-bytecode`. That makes the measurement fairer, and is no gain of Tailrace's.

These are three rounds in turn of `benchmarks.scan --members 28 --at-once 8 --idle 4 --steps 10`. All answers were right, and no step was skipped. We do not know what slowed the third round.

| | Before, without the libraries' bytecode | Before, with it | With it and both changes |
|---|---|---|---|
| A first step alone, s | 1.51, 1.67, 1.86 | 1.33, 1.37, 1.35 | 1.21, 1.31, 1.42 |
| Its median beside seven others, s | 2.29, 2.77, 2.97 | 2.15, 1.68, 3.36 | 1.51, 2.06, 4.72 |
| The simulation's own CPU, s | 0.83, 0.96, 1.04 | 0.67, 0.62, 0.77 | 0.61, 0.64, 0.61 |
| An idle member's cores, with a quarter of the agent | 0.063, 0.065, 0.073 | 0.066, 0.069, 0.068 | 0.067, 0.065, 0.074 |

## Left out

The review's collector, which feeds members' results into one more cluster, is not built. `Pool.table` joins recordings instead.

## Watching members that leave

The pool stops a member's cluster as soon as its results are recorded. A `watch` that is a moment behind would then miss the last results, which are the ones that matter after a blow-up.

| Option | Verdict |
|---|---|
| Keep the cluster until every watcher has read it | Not built. A paused terminal would hold a place. |
| Read only the recordings | Not built. It would serve no job without `keep`, and alerts would wait for the disk. |
| Read the cluster, and then the rest from the recording | Chosen. A test pauses the watch until the member has ended, and each result is still printed once. |

Without `keep` there is no recording, so the first option came back for such jobs, with a bound. Each watch keeps a file fresh that says which runs it has printed. A member waits for it for one lease at most.

The dashboard does the same. A member with a cluster gets the ordinary monitor, and any other the ordinary reader of recordings, of which only the thinned series are kept. So a member's own page is the ordinary page under a longer path.
