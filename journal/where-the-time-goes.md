# Where the time goes at full size

[The last section](#again-with-sockets-in-turn) has the newest run. Those before it are about 0.8.0.

## The questions

One machine cannot hold Halden's step of 197 GB, and its links are memory copies. So only separate machines can answer these.

1. With 4,096 ranks of 48 MB and 256 workers, how long does a step of the main job take, beside what plain sockets need between the same machines?
2. When have half, 90% and all of the machines finished each phase, what do they do until then, and why are the last ones last?
3. What breaks when a step comes every 5 s, which those links cannot carry?
4. Does a job of moments and an alert, which the ranks sum, keep Halden's pace at that size?
5. Do the repaired [grants](grants-on-real-links.md) give the bytes back on real links, without late alerts?

## The plan

Sixteen machines first rehearse each run, and answer the last question. The others need 256 machines, which is the fewest whose memory holds the ranks' buffers and the workers' steps with a link for every two workers.

## The runs

The lead, a model, borrowed the full size once, for 330 core-hours: 4,096 ranks of 48 MB on 128 machines of three cores, and 256 workers on 128 machines of four, in eight racks. A step has 196.6 GB.
The job is the checker's derivative, PCA and alert, and the checker found every answer right. [`start.sh`](../benchmarks/machines/start.sh) starts the parts, and `python -m benchmarks.machines.phases` makes the tables.

These are AMD EPYC virtual machines on shared hosts, and their links are tunnels that use the machines' own cores. Four things differ from Halden.

- Each process plays 16 ranks in turn, and computes their data between the puts. So the phase of putting is mostly the benchmark's own.
- The scheduler and the analyst share the first machine of ranks, which has eight cores. There is no shared folder, so no stand-in could have taken over.
- Two workers have limits of 13.5 GB each on a machine of 16 GB. The job reserves that much for faults, and a worker touched 3.9 GB at most.
- For the table, steps came 35 s apart, so that each ends before the next.

## The table

**A step takes 27 s, and the limit is 16 s.** The limit is the time in which plain sockets moved the same pieces between the same pairs of machines, a minute later.
Nothing else comes near it: a worker machine's stores and executors use 6.8 CPU seconds in a step's whole period, which is 1.7 s of its four cores.
If every link were as fast as the median one, the limit would be 7.3 s.

Times are in seconds from the step's first `put`, at `889f305a`. Each cell has the median of three steps, with their range. The sockets ran two steps.

| Phase | Half of the machines | 90% | The last | The long tail |
|---|---|---|---|---|
| The ranks have put | 0.33 (0.32 to 0.35) | 0.47 (0.46 to 0.49) | 1.4 (0.7 to 2.5) | 0.9 |
| The alert is at the analyst's | | | 1.5 (1.1 to 2.6) | |
| The ranks have sent | 7.9 (7.8 to 8.0) | 11.1 (10.4 to 12.0) | 26 (17 to 30) | 15 |
| The workers have received | 7.8 (7.6 to 8.0) | 11.4 (11.2 to 12.0) | 26 (22 to 30) | 15 |
| They have computed | 8.1 (7.7 to 10.8) | 11.8 (11.5 to 17.5) | 26 (18 to 31) | 14 |
| The PCA is at the analyst's | | | 27 (17 to 31) | |
| **The limit: plain sockets** | 7.3 (7.2 to 7.4) | 10.3 (9.5 to 11.0) | 16 (16 to 17) | 6 |
| Received, before the grants' repair (`8e2ccdb5`) | 9.0 (8.3 to 9.4) | 15.4 (14.7 to 31) | 27 (22 to 35) | 12 |

In a run's last step, some workers also receive second copies, since the ranks close. That is the upper end of some ranges of receiving and computing.
The typical `put` took 4.2 ms, and the slowest 1% took 75 ms or more. The alert came 0.12 s after the last `put`, and 0.32 s at worst.

Each machine was sampled ten times a second. Until 90% of the workers' machines had the step, the time went as follows.

| | The ranks' machines | The workers' machines |
|---|---|---|
| **The link:** moving the step's bytes | 69% | 67% |
| Owing bytes, but waiting for the other end | 0.0% | 0.4% |
| Done, and waiting for other machines | 31% | 32% |
| **The cores:** the ranks, or the stores | 5.0% | 5.6% |
| The analyses | | 3.9% |
| The tunnel, the kernel and the samplers | 16% | 23% |
| Taken away by the host | 7.4% | 11% |
| Waiting for the disk | 0.0% | 0.0% |
| Idle | 72% | 56% |

**The last ones were slower machines.** They had the same bytes as the others, and no worker failed or was evicted.
For the slowest 13 of 128 worker machines, the host took 47 to 49% of the cores from them or from one of their senders, as a median in each step. For the others it took 11 to 19%.
The very last had lost 51, 65 and 54%. It was another machine in each step, so the sockets met other stragglers than Tailrace did, and two steps against three say little about whose tail is longer.

## Past the limit

| At full size, with a step every 5 s | |
|---|---|
| **The main job,** with the alert at a higher priority, at `889f305a` | 16 steps, which offer 39 GB/s |
| Analysed | 7 steps, at 12.7 GB/s. The other 9 were skipped whole. |
| The alert | All 16 steps: 0.24 s after the last `put`, and 0.54 s at worst |
| `put`: typical, slowest 1%, worst | 3.0, 18 and 208 ms |
| **Three moments that the ranks sum,** and an alert on one, at `8e2ccdb5` | 14 steps of 48 MiB a rank |
| Analysed | All, with 0.0017% of the bytes sent |
| The alert | 0.11 s as a median, and 2.9 s at worst |
| `put`: typical, slowest 1%, worst | 2.5, 9.5 and 73 ms |

So the flood gets through as much as the sockets' whole steps did, which was 12.0 GB/s. The main job at Halden's own pace stays an extrapolation: these links carry a third of it.

## The hard cases that this found

| What happened | What came of it |
|---|---|
| On 16 machines, one noisy pair ran at 16 to 40 MB/s where sockets gave 123, and a step took 35 s. | That is [7230](bugs/7230-grants-starve-behind-anothers-queue.md). Its repair brought the 90% mark from 15.4 s to 11.4. |
| Three puts of 12,288 took 224 to 233 ms, beyond the bound, and the checker calls *Bounded* broken for that run. | All were on one machine, whose host took cores away meanwhile. The checker cannot see that. It is the likely cause, and is not proved. |
| The slowest 1% of puts took 25 ms in the first step, and 80 and 119 ms after pauses of 35 s. In the flood they took 18. | Not traced. The puts had at most two page faults, so the host may have been moving idle memory. |
| One worker machine stalled by itself during the moments. Two of 14 alerts took over a second, while it was dropped, returned and was dropped again. | Nothing was skipped or lost. A machine that comes and goes still costs an epoch each time. |
| With an alert on the whole field beside three moments, the ranks would need 145% of a copy, so all elements are sent. | That is the rule. An alert on a moment costs nothing more. |
| The main job reserves 16 times a worker's share of a step, so it was refused on machines with 6.7 GB a worker. | The refusal gave the figure, as `tailrace plan` does. |

## What stands in the way

Up to the 90% mark, Tailrace is within 11% of plain sockets and its cores are mostly idle, so less work for each machine would gain nothing here. The tail is over half of a step.

The balance moves ranks off a worker that stays slow, and it did so for five workers in the flood. That cannot help when another machine is slow in each step, or when the slow one is a sender, which alone has its bytes.
For a slow receiver, a rank could send the rest of its piece to its standby. That changes who holds a step, and so the protocol, and was not begun so near a release.
Steps that overlap already hide part of the tail: in the flood a step was finished every 15 s.

## Again, with sockets in turn

A developer, a model, ran the full size again at `3432751d`, which has [one control for each link](one-control.md), on 256 other machines of the same sizes. [the-tail.md](the-tail.md) has the questions.
The checker found every answer right, and no accepted step lost. It calls *Bounded* broken, as it does for 0.8.0 on the same machines.

**A step takes 29.5 s, and the limit is 23.7 s.** That is 1.24 times, against a goal of 1.25, and five steps cannot tell the two apart. The limit is what plain sockets needed for the same pieces, 42 s after each step began.
They used the same machines, though paired in another way. If every link were as fast as the median one, the limit would be 6.9 s.

| The step | 0 | 1 | 2 | 3 | 4 | The mean |
|---|---|---|---|---|---|---|
| The last result, s | 25.0 | 18.4 | 29.5 | 30.0 | 42.3 | 29.0 |
| Sockets, s | 23.7 | 18.7 | 22.4 | 32.4 | 26.9 | 24.8 |

**The step is no shorter than before. The limit is longer, and now fairly measured.** These machines' slowest were slower, and 0.8.0 was not run one step at a time on them.
Times are in seconds from the step's first `put`. Each cell has the median of five steps, with their range. The ranks closed only after the last step had ended.

| Phase | Half of the machines | 90% | The last | The long tail | The tail in the first run |
|---|---|---|---|---|---|
| The ranks have put | 0.42 (0.36 to 0.48) | 0.68 (0.60 to 0.70) | 2.1 (1.7 to 2.9) | 1.4 | 0.9 |
| The alert is at the analyst's | | | 2.4 (1.8 to 3.0) | | |
| The ranks have sent | 6.8 (6.5 to 6.9) | 10.1 (9.2 to 11.6) | 29 (18 to 41) | 18 | 15 |
| The workers have received | 7.1 (6.9 to 7.1) | 11.5 (10.6 to 12.9) | 29 (18 to 41) | 17 | 15 |
| They have computed | 7.1 (6.9 to 7.2) | 11.8 (10.6 to 13.1) | 28 (18 to 40) | 16 | 14 |
| The PCA is at the analyst's | | | 29 (18 to 42) | | |
| **The limit: plain sockets** | 6.9 (6.8 to 7.0) | 12.2 (10.2 to 13.6) | 24 (19 to 32) | 12 | 6 |

A machine counts as having computed at 90% of its executors' time, which may come before its last bytes. The alert came 0.24 s after the last `put`, and 0.33 s at worst.
The typical `put` took 5.7 ms, and the slowest 1% took 131 ms or more.

| Until 90% of the workers' machines had the step | The ranks' machines | The workers' machines |
|---|---|---|
| **The link:** moving the step's bytes | 59% | 62% |
| Owing bytes, but waiting for the other end | 0.8% | 1.1% |
| Done, and waiting for other machines | 40% | 37% |
| **The cores:** the ranks, or the stores | 5.5% | 5.9% |
| The analyses | | 5.2% |
| The tunnel, the kernel and the samplers | 17% | 23% |
| Taken away by the host | 5.6% | 5.8% |
| Waiting for the disk | 0.0% | 0.0% |
| Idle | 72% | 60% |

**The last ones were slower machines of ranks.** One was last in four steps, and second to last in the fifth. In each step the host took 27 to 44% of the last sender's cores, against 3 to 4% of a typical one's.
The last receiver lost at most 10%, and had the same bytes as the others. No worker failed, and no rank was moved. That same sender was last or third from last in three of the sockets' five steps.

### The flood

A step came every 5 s for 30 steps, with the alert at a higher priority. Each column is one run on these machines, in this order.

| | `3432751d` | Sockets that stream | 0.8.0 |
|---|---|---|---|
| Whole steps, GB/s | 5.7 | 7.0 | 4.5 |
| Steps analysed. The others were skipped whole. | 6 | | 5 |
| The lower job's delay: median, worst (s) | 90, 122 | | 123, 147 |
| The alert, on all 30 steps: median, worst (s) | 0.18, 0.38 | | 0.18, 1.06 |
| `put`: typical, slowest 1%, worst (ms) | 4.5, 22, 257 | | 4.3, 22, 388 |
| Puts of 122,880 that overran | 6 | | 28 |
| `close`: median, worst (s) | 42, 61 | | 21, 74 |

So the flood has 81% of what sockets stream. 0.8.0 had 12.7 GB/s on the earlier machines, which shows how much the slowest machine decides. Each of these runs met another, so the versions' difference proves nothing.
In both floods the busiest link moved 99% of the time or more. [A longer window would gain nothing](the-tail.md#what-a-longer-window-gains).

Two things are not traced.

- **Puts overran in both versions,** as did 28 of the 20,480 that came one step at a time. In the floods they were all in steps that copied the field. They had at most four page faults.
  The host mostly took under a fifth of the cores meanwhile, and the ranks' own CPU time was about as long as the puts. So stolen cores, the earlier guess, do not explain most of them. Memory that is slow at the host would.
- **The typical worker received a step's worth of second copies in the middle of the newer flood,** about 55 s after its start, while the balance was moving ranks. In 0.8.0's it received such copies only at the close.

### An epoch

Three machines' workers were killed, 8 s apart, in a run with pieces of 100 kB and four steps a second. It ran once with [the cuts to an epoch](an-epochs-second.md) and once with 0.8.0.
**The analyst's logs were lost, so these runs are not judged and the epochs are not timed.** One rank's log shows no skipped step in either.
It usually had 2 or 3 steps pending. After the kills it had up to 4, 6 and 5, and with 0.8.0 up to 3, 7 and 5. That suggests pauses of a second or less, and shows no difference.
