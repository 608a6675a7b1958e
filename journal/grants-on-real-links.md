# Grants and quick suspicion, on separate machines

## The questions

One machine cannot answer these. Its links are memory copies or one shaped queue, its processes share their cores, and a cut there is a filter and not a machine that is gone.

1. With 256 ranks on each machine flooding real links, do [grants](grants.md) keep the alert within its second? In [0.7.0](rack-loss.md) its median was 4.3 s.
2. Do [pulses](pulses.md) notice a rack's loss of power near peak load in time, and do they spare healthy workers on links that are full and uneven?
3. Does the rate grow with the machines, and how near is it to plain sockets?

## The plan

Seventeen machines of four cores: eight with ranks, eight with workers in four racks, and one for the analyst and the shared folder. That is half of the earlier runs' width, with the same load on each machine.
0.7.0 runs in turn with today's source on the same machines. The rate is measured with two, four and eight pairs of them.

## The answers

The lead, a model, ran these in under an hour, for 64 core-hours, on commits from `8ecac02b` to `253783a8`. The links are tunnels, and one version's rate changed twofold from run to run, so only large differences mean anything.
The checker judged each run, with waits for a core excused, and found no broken promise in any but one.

**That flood, marked † below, broke *Saved* and *Whole* by the checker's count, and is not traced.** The script ended all processes 22 s after the last put, when 384 ranks were still in `close`.
The lower job had then published five steps, about 7 s apart, and none for 16 s. Ranks had been moved off three workers and back, and the status was `recovering`.
I first wrote that it was only still draining. A reviewer pointed out that the record shows that no better than a stall. The 12 other floods with grants or a variant all drained.

So the machines were borrowed again, for 10 core-hours, to ask whether such a flood drains if it is left to. At `c23c5fcc` a plain one gave 896 MB/s, with no late alert.
For the next, one machine of ranks had 30 ms added to its packets and one of workers 20 ms, once the links were open. It gave 43 MB/s, with a result every 25 to 30 s, and drained 276 s after the last put with every promise kept.
That makes a crawl the likely cause of the marked run, but does not prove it. 0.7.0 was not run with those delays.

**1. Grants keep the alert prompt, and cost the lower job half of its bytes.** The flood offers 1.3 GB a second for 30 steps. Each cell has three runs.

| | 0.7.0 | Grants |
|---|---|---|
| The alert's median, s | 0.88, 2.0, 1.2 | 0.14, 0.29, 0.38† |
| Alerts of 30 that took over a second | 8, 24, 16 | 0, 2, 2† |
| The lower job, MB/s | 891, 514, 1,070 | **470, 367, 189†** |

The late alerts with grants were those of steps 10 and 11. That is about when the scheduler first moves ranks off a worker that seems slow. The lost bytes are [bug 7230](bugs/7230-grants-starve-behind-anothers-queue.md).

**2. The rack's loss still costs a late alert, and no healthy worker.** The ranks put 436 MB a second for 60 steps. No step was skipped, and only the rack's eight workers were evicted.

| One run each | 0.7.0 | Grants | With a base of 512 kB | With one of 192 kB |
|---|---|---|---|---|
| Late alerts at the loss, s | 2.8, 1.9 | 1.7 | 1.5 | 1.9 |
| Late alerts at the return, s | 2.0 | None | 1.6, 1.9 | 2.8, 2.5 |
| The lower job's delay: median, worst, s | 0.5, 3.0 | 1.1, 6.3 | 0.7, 4.9 | 3.8, 19 |
| The worst `put`, ms | 136 | 198 | 156 | 176 |

A run with grants and no fault had the lower job up to 15 s behind. Each core plays 64 ranks in one process, so the worst `put` is mostly a wait for that.

**3. The rate grows with the machines, until the slowest link decides.** Each machine has 16 ranks of 12 MB, which offer 192 MB a second.

| Pairs of machines, in MB/s | 2 | 4 | 8 |
|---|---|---|---|
| Offered | 384 | 768 | 1,536 |
| Plain sockets, in whole steps | 605 | 693 | 1,011 |
| Tailrace, with the base in brackets | 374 (192 kB) | 679 (192 kB) | 738 (none), 780 (512 kB) |
| 0.7.0 | | | 972, 844 |

## Trying to get the bytes back

A trace showed some workers at 3 MB/s with budgets of about 100 kB, and others with budgets of gigabytes. The control is multiplicative both ways, so nothing evens out two workers whose ranks share a hop.
[The patch](grants-with-a-base.patch) adds a fixed base to each budget, and caps the rest by what has really come.

| In the flood | The lower job, MB/s | The alert's median, s | Late alerts of 30 |
|---|---|---|---|
| A queue of 125 ms in place of 20 | 749 | 0.84 | 11 |
| One of 250 ms | 786 | 1.2 | 17 |
| The cap, and a base of 64 kB | 504 | 0.33 | 2 |
| 192 kB | 596, 583 | 0.48, 0.39 | 2, 3 |
| 512 kB | 573, 613, 518 | 0.42, 0.62, 0.50 | 2, 7, 8 |
| 1 MB | 670 | 0.74 | 8 |
| 2 MB | 1,131 | 0.75 | 6 |

None was taken. Priorities come before skips, and the larger bases make alerts late. 192 kB looked best, but in the model a worker with 1 MB/s then queues 0.5 to 0.7 s, and it did not cure the lag at a third of the load.
I had expected a base alone to give the bytes back for nothing.

What is untried: limiting nothing while no higher priority or summary shares the path, and measuring a path's own round trip under load, as with the pulses.

## After the repair

[The budget now follows a measured round trip](budget.md). The lead ran the flood again on 16 machines of four cores, for about 50 core-hours, with the scheduler and the analyst on the first machine of ranks.
These links were quicker than before, so the flood was doubled to 2.6 GB/s. A sound worker machine took 300 MB/s, and each run's rate was set by the one whose host took the most cores away.

| In the flood, in the order of time within each row | The lower job, MB/s | The alert's median, s | Late alerts of 30 |
|---|---|---|---|
| 0.7.0 | 1,131, 1,185, 1,185, 1,336, 1,211, 331 | 0.77, 0.75, 0.72, 0.82, 0.74, 3.0 | 10, 12, 10, 12, 10, 25 |
| Before the repair, `8e2ccdb5` | 1,185, 1,332, 797 | 0.12, 0.12, 0.17 | 0, 0, 0 |
| `ea836e9d` | 1,322, 990, 785 | 0.40, 0.35, 0.29 | 2, 0, 0 |
| `afaa1164` | 1,107 | 0.24 | 1 |
| That with a queue's exponent of 0.5 | 871, 808 | 0.22, 0.23 | 0, 0 |
| With 0.7, and at most 40 ms added by a lull | 503, 1,382 | 0.31, 0.28 | 0, 0 |
| `86b05743`, whose budget is the release's | 618, 1,067, 820, 1,325 | 0.26, 0.32, 0.17, 0.35 | 0, 1, 0, 1 |

| At 1.3 GB/s | 0.7.0 | Before the repair | After it |
|---|---|---|---|
| The lower job, MB/s | 1,288 | 1,282 | 1,193 |
| With 30 ms added at one machine of ranks, and 20 ms at one of workers | 803 | 43, on the earlier machines | 998, 881 |
| The alert's median with those delays, s, and late alerts | 0.63, 0 | | 0.36, 1 and 0.38, 0 |

**The collapse is gone, and the repair has a price.** On sound links the old rule had the same bytes, and alerts in less than half the time. None of its 120 alerts was late there, against 5 of 270 with the repair.
We kept the repair, because a twentieth of the bytes on a link with a longer round trip is the worse fault. The two variants moved the alert too little to tell, and were not taken.
0.7.0's median rate in the flood is still about a sixth higher, within a spread of four to one.

[The benchmarks](../benchmarks/README.md#floods-and-a-rack-that-loses-power) have the rack's loss, with one run of each version. Half of that rack's workers returned after 20 s, and no alert was late then.

Two things in these records looked like bugs and were the scripts' own.

- In three runs the script started late, so the lower job was submitted after the first puts, and the checker called *Saved* broken for the steps before it. One of them is the first of `ea836e9d` above. One was the rehearsal of the full size, and the third is left out.
- In five runs, up to 23 workers were evicted in the first second. The script had killed only the earlier run's supervisors, whose workers were still leaving and probably joined the new scheduler. With all processes ended between runs, three starts had no eviction.
