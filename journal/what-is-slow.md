# Saying what is slow

## The problem

The status had no figure for an analysis but its next step, and only totals for a worker. It was `healthy` with an analysis 53 steps behind ([2561](bugs/2561-healthy-while-behind.md)).
Once steps were skipped it named the analysis, but not the worker.

## Options

| Option | Outcome |
|---|---|
| Show the timings that the scheduler has for moving ranks | Rejected on reading them. They cover only the highest priority, so a safety alert hides every other job. They miss a task that sleeps or waits for a file. They are gone for 7.4 s or more after each new placement. |
| Send each analysis' figures up the relay tree | Rejected on paper. Every progress report would grow, whether anybody looks or not. |
| Let the client take rates from two rounds of probes | Rejected on paper. `tailrace status` would have to wait for some steps. |
| Each worker keeps ten samples, and answers a `Probe` with rates. The client finds the cause. | Chosen. The scheduler's messages do not change. An executor reads the clock once more for each batch of tasks, and a store reads its executors' CPU time once a second. |

## The trial

24 workers, each in a network namespace, served 48 ranks of 1 MB a second, ten jobs and an alert of a higher priority. One job read everything, and took 60 ms of CPU for each rank.
The machine had 32 cores and a load of over 60, so the other workers waited for cores too. A calm status took 21 to 37 ms.

| Trouble | `overloaded` after | Job and worker named after |
|---|---|---|
| One worker shares a core with 12 busy processes | 10 s | 10 s |
| One worker's link carries 6 Mbit/s, and needs 16 | 4 s | 9 s |

The status was read every 2 s. The slow link lost its ranks after 12 s. The crowded worker kept them, since its alert was on time.

At a load of 100, every worker was short of cores before any trouble began. The job was named, but the worker changed from one status to the next, and was never the one that had been slowed.
That prompted two changes. A link is never more than 100% busy, so it lost to any analysis that took 110% of the period. It is now weighed by what it should carry. And the step in progress now counts with its wait for a core, since one that never ends changes no mean.
With both, 20 ms for each rank, 14 busy processes and a load of 85, the crowded worker was named after 6 s, and steadily from 11 s. The slow link was named after 8 s.

## Wrong guesses

- Work first counted as spread if most workers took half as long as the slowest. The advice then flipped between "add workers" and "give that worker more cores" from one status to the next, at 0.57 of 1.08 s and 0.56 of 1.20 s. Now most workers must themselves be full.
- A worker was first named only if a step took longer than the period. An analysis that took 0.93 s for steps of 1 s then stayed 10 steps behind with no cause. The limit is now 80%, as for moving ranks.
- Blaming the analysis that is furthest behind names a victim once a window is full. The one whose steps take the largest share of their time is named instead, and with it the costliest analysis or the largest reader on that worker.
- In the first screenshot the worker's name was in the third line of a paragraph. It is now in a headline. Three more columns made the workers' table unreadable at 80 characters, so the totals are left to `--json` and `/metrics`.

## Limits

Means over 12 steps follow a change slowly if steps are long. A link counts as busy only with pieces, so one that is filled by states or intermediate values gives a backlog without a named worker.
Only one analysis is explained at a time.

## A newcomer's trial

A model that had read only the manual ran three jobs on three workers and six ranks, with a step every 0.5 s. One job, drawn at random, had an `apply` of 1 s.
One `tailrace status`, 19 steps into the run, named that job and the one busy worker. A screenshot at step 20 of a second run named the job but no worker, and said that the trouble might be over.

A third run compared the page with the process that really ran the function, 20 times in 51 s. The job was right every time, from 5 s on.
The worker was right 14 times, first at 7 s. It was missing 4 times, and twice it was the former one.
The scheduler had moved all ranks off the busy worker after about 11 s, and back after 33 s. The `apply` went with them, so the moves gained nothing, and the means took about 5 s to follow each.

The same model sized 16,384 ranks of 48 MB a second, with ten recipes on a tenth of the field, for 256 workers on 32 machines in 8 racks.
Its first `tailrace plan` gave 25.3 GB and 309 MB/s for each worker, or 358 MB/s without a rack. That took 68 s on a shared core, with 35 s of CPU.
The command has no option for priorities or uneven ranks, and says nothing of cores.
