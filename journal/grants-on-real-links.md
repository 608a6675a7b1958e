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
