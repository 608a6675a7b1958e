# Reserving memory, and lending the rest

## Problem

The [lean budget](lean-budget.md) charged the top priority for one copy of a step, and rationed second copies afterwards. Memory was thus promised twice, and each new way of running
short got a rule of its own: a permission for each copy, backups, stranded copies, a budget without cover, and static arrays that waited. Eleven bugs were still open,
and most of their entries said that no fix was possible. That was true only while `submit` took a job with room for one step.

## Decision

The scheduler counts whole bytes for each worker, with both copies, now and after one loss.

- A job **reserves** three steps, its lags, state, static arrays, declared results, program and scratch. With several analyses it also reserves what the others need if the largest hangs.
- The rest **floats**. A step beyond the reservation is a loan, and must leave as much free as was borrowed before it.
- A job **starts** only once its reservation is free. If a hung analysis holds that, the job is refused.

| | Lean budget | Ledger |
|---|---|---|
| Least limit for Halden's main job, with a worker on each machine | About 4 GB, and 6.5 advised | 12.5 GB |
| The same on 32 machines, and on 8 | | 12.8 and 14.1 GB |
| Ten jobs on the target's contract, on 32 machines and on 8 | | At first 27.7 and 30.3 GB |
| The same if each of them lags by a step | | At first 36.9 and 40.3 GB. [Both now fit in 32](#the-target-in-32-gb). |
| Largest worker at Halden's load, through a kill | 2.54, 2.63 and 2.68 GB | 2.66, 2.89, 2.79 and 2.64 GB |

The limits come from the plan at full scale (`tests/unit/scheduler/test_sizing.py`). Each of the ten jobs has one analysis, and 17 ranks have ten times the median.
The last row is `python -m benchmarks.memory kill --ranks 32 --workers 3 --chunk 125 94 1024 --steps 12 --period 5`, on a machine that was busy with other work.
The last two runs of each version were made side by side, and differ by +6% and -1%. The lean column is the release 0.6.0, so it also lacks other changes.

The change took 170 lines out of the source, mostly from workers, ranks and admission. The accounting itself did not shrink: `credit.py`, the plan and the stranded copies had 1,149 lines, and their six successors had 1,146.

## Options

| Option | Outcome |
|---|---|
| Jobs that read the same elements share one reservation | Not built. Each may hang at another step, which is [517](bugs/517-hung-analyses-starve-a-healthy-one.md). They still share the bytes themselves, and their loans. |
| Each analysis reserves for itself | Not built. Halden's job would reserve ten steps, and 500 analyses 1,500. |
| Lend all that floats, but for a quarter | Built first. A job that hung while it was alone then got the next one refused, though both reservations were under 60% of the room. |
| Lend only half | Not built. In 21 GB, Halden has just under four steps beyond its reservation, and needs to borrow two. |
| **Each further step leaves as much free as is borrowed already** | It admits that next job, and gives Halden its two steps. |
| Start a new job at once, and let it skip until there is room | That was 0.6.0. Its equals skip with it ([2041](bugs/2041-equal-without-room-starves-an-alert.md)), or get other verdicts ([2124](bugs/2124-tiny-lower-job-splits-a-priority.md)). |

## Temporary values

No plan knows what an analyst's function allocates. Dividing the kernel's cap among the executors was not built: each cap needs a margin of 104 MiB for address space that is never touched, which is more than the values of [2145](bugs/2145-temporaries-of-several-analyses.md).
So each executor measures its peak, at 40 µs a step, and one that needs more than an equal part borrows from its store for each batch of tasks. A first step borrows 16 equal parts, or all that it is allowed if that is less.
At first it always borrowed all, and the first step of 500 analyses then took 10.2 s in place of 0.5.
That added about 170 lines. Twelve results of 18 MB now take a worker of 500 MB to about 560 MB, against 981 before.

## What we got wrong

| Guess | What happened | Now |
|---|---|---|
| A long first step can simply lose its loan | The next executor then seemed to be alone, and ran whatever it needed. One more began every half second, and the limit was passed again. | The loan shrinks to what the task is seen to hold. |
| A job's three steps are three times the present price | A new job can make another's tiles smaller. That one's older steps then filled its reservation, and it was refused a step. The property test showed it in 5 of 120 histories. | What a step takes beyond its present price is a loan. |
| A step that is free for a quick analysis is free for a slow one of the same job | It became a loan at the quick one's commit, where nothing checks. The backlog grew unchecked, and a new job waited for good (the simulator's seed 2000131). | Whatever an analysis holds beyond its first three steps is a loan from the start. |
| Only a suspended analysis is halted | A lone one that hangs is never suspended, so a new job was neither started nor refused. | Both decisions count every hung analysis as halted. |
| Only a joiner can be too small for a backlog | After a loss, a small worker that stood by for nobody became the only standby, in 7 of 120 histories. | No worker gets a new duty until the backlog fits. The rest was [2381](bugs/2381-cover-among-unequal-workers.md). |
| 21 GB alone ride out a hang | The top priority's window is the ranks' four buffers less the lag, so steps were still skipped. | The ranks hand over [the steps of a lingering analysis](#a-hang-on-four-buffers). |

## After a loss

The first estimate tried to predict the next placement. It was too low among unequal workers ([2381](bugs/2381-cover-among-unequal-workers.md)), and far too high beside a small rack ([2571](bugs/2571-a-small-rack-limits-every-job.md)).

| Option | Outcome |
|---|---|
| Work out the real placement for each possible loss | Not built. One placement of 65,536 ranks took 0.2 s, and there may be 512 machines. |
| Count a third share wherever the groups are unequal | Not built. Machines of 4, 4 and 3 workers would reserve half as much again. |
| **Reserve for one plain placement, and fall back on it** | Chosen. The workers that can hold second copies share everything evenly, whatever their groups. |

The price is the cover for a second fault. If a small rack or machine cannot stand by for a large one, some copies lie together, and the status says so. Before, they stayed apart and jobs skipped steps.
The plain placement needs each worker to stand by for exactly one. The greedy choice of standbys could leave one with two, so it now trades a pair. We also forgot at first that a worker with no ranks needs no standby of its own.

## Whole steps in turn

Loans for one batch left out what a step holds between batches: values on their way, in the store and again in the executor, and the next result. The table has the highest samples of a worker's proportional set size, in MB, on a busy machine.
Each row adds to those above it. A sample takes about 0.1 s, so it may add up peaks that were not simultaneous.

| Change | Twelve undeclared results of 18 MB, limit 500 | Four analyses that each move 39 MB |
|---|---|---|
| Before | 625 | 523 of 504 |
| A step keeps a claim until it is committed. All workers use one order, so none can wait in a circle. | 495, 516 | 535 of 504 |
| Claims must fit on the tightest worker too, and a job reserves what its coordinators gather | 535 to 541 | 544 to 602 of 586 |
| An executor gives back the top of its thread's heap, and the latest results get 42% of the memory | 495 to 510 | 498 to 522 of 586 |
| Undeclared latest results get a quarter, and loans too must fit on the tightest worker | 460, 460 and 694 | 450 to 547 of 586 |
| Loans go out by step and pipeline, in place of first come, first served | 424 to 456 | 531 of 572 |

- We took turns alone for enough. But a sender with free memory ran ahead, and its values piled up on the coordinator. A request before each large value would be exact. It was not built, since it adds a round trip to each and needs the same order against deadlock.
- `malloc_trim` leaves the top of a thread's heap alone. So an idle executor could keep 36 MB after its first step, which hid the gain of the third row.
- The twelve executors and latest results take 465 MB at rest, so no order of turns could have fitted them. Results are the one thing that may be dropped.
- The 694 came at a load average of 85. Our reading is that first steps were cut into two batches, and each second batch queued behind all the other first ones. We did not trace it.

Turns cost a commit's round trip for each step, but only where the steps do not fit together. If such a step hangs on another worker, those behind it wait 20 s.

## A hang on four buffers

| Option | Outcome |
|---|---|
| The top priority gets the long window of the others | Not built. Every overload would copy each step between workers, which halves a full link's rate. |
| A step is handed over once its analysis is two periods late | Not built. At a flood of puts every analysis is. |
| **It is handed over after 8 s on one step, if another analysis has used its elements** | Chosen. That other analysis shows that the links are not the cause. |

In the simulator, a job like Halden's now skips nothing on four buffers, whichever of its three analyses hangs. If the only analysis of a priority that reads elements hangs, its equals still skip until it is suspended.

## The target in 32 GB

The ten recipes of `benchmarks/target.py` did not all start on eight workers of 32 GB. Our sizing test had passed, because its ten jobs had no state.
A step cost a worker 0.85 GB, with second copies and after a loss. The jobs reserve 25 steps, and one `time_average` reserves 9.5 GB for its state and one checkpoint.
That made 30.8 GB, where data was allowed 25.5.

**Our first guess was that the jobs should share one reservation,** since eight of them read the same elements. They cannot. A job that hangs keeps its step and two final offers, and each may hang at another time.
So after seven hangs the eighth job needs the 22nd to 24th steps. Any smaller pool lets suspended analyses stop a healthy one. The jobs do share the bytes, and their loans.

The waste was in two margins, which both grew with the wrong thing.

1. **Each step and state was charged for one more of the largest ranks,** since ranks come whole. With four ranks at ten times the median that was 11% of everything.
   But if the pieces are dealt largest first, each to the least loaded worker, the small ones even the large ones out. `overshoot_bytes` is the exact bound for that order, and here it is one median rank.
   The usual placement tolerates 5% and counts votes as load, so it can miss the bound. The fallback after a loss therefore moves the smallest ranks off any worker that is above it.
   Sizes that are out of proportion to the pieces are still charged for their largest rank, since no placement evens them out.
2. **Data left the executors 15% of the limit,** which is 4.8 GB here, though their values depend on the size of a block. That margin now stops at 1.5 GB, which is what it comes to on a worker of 10 GB, or at 3% on the very largest.
   We first tried 2 GiB, and went down so that the last column would fit. Loans still leave the executors 30%, so backlogs never reach into the room that this frees.

The table has the least limit in GB, worked out from the plan's reservations. The last three columns have 16,384 ranks, of which 16 are heavy, and 256 workers.

| | The ten recipes on one machine | In 8 racks | Ten that all lag, on 32 machines | In 8 racks |
|---|---|---|---|---|
| Before | 38.6 | 36.6 | 36.9 | 40.3 |
| Only the first change | 34.6 | 32.7 | 32.7 | 36.0 |
| Only the second | 34.4 | 32.6 | 32.7 | 35.5 |
| **Both** | 30.9 | 29.2 | 29.2 | 31.9 |

| Other option | Outcome |
|---|---|
| Bound the usual placement, with no new fallback | On paper it saves 4%, in place of 10%. |
| The job `maximum` reserves nothing, since it asks only for a summary | Not built. A rank that uses `buffer` sends it elements, which spares that rank a pass. It would save 2.3 GB. |
| A job with a lag reserves one offer, and borrows the other | Not built. Ranks that hold the GIL would skip steps, and nothing would bridge a lost scheduler. |

At 32 GB nothing floats beside these jobs, so each has just its three steps. A higher limit buys a backlog.
In one real run on a quiet machine all ten started, every answer was right, and a worker took 5.9 GB on average. The alert got 20 steps of 20, and the others 10.
With 64 GB an earlier commit gave them 11 or 12, since [the cores are the limit](data-path.md#one-machine-of-the-target).

## Three costs, measured

These are two runs each of `554b5fe4` on a quiet 32-core machine, where the checks ran side by side. The first row took turns with 0.6.0.

| | Goal | Measured |
|---|---|---|
| The largest worker at Halden's load, through a kill, for six steps | No more than 0.6.0, which took 2.68 and 2.70 GB | 2.76 and 2.70 GB |
| A receiver's CPU time in the checksum, for one piece of 48 MB | Under 2 ms | 1.6 and 1.9 ms, as medians of seven |
| The same bytes in pieces of 4 MB | | 2.0 and 2.0 ms |
| An alert's steps of 1 s, while five jobs with 250 MB of weights come and go | All | 41 of 41, and 39 of 39 |

A machine with several busy processes for each core did worse in all three. The worker took 3.42 GB in a run of twelve steps that skipped one, where 0.6.0, on half the limit, took 2.54 GB and skipped five.
The checksum took 1.7 and 2.9 ms. One of sixteen submits cost the alert six steps, as late offers. It was the first of its run, when the ranks fault in their buffers in the thread that also votes.
We suspect that, but did not trace it.

## Its size

We looked for mechanisms to delete from `scheduler/flow`, and found few. Counting steps in place of bytes would shorten the accounts, but fails for steps that were cut for earlier jobs, and for draining jobs.
Charging a lag for its whole step, without asking whether a slower analysis holds that step, broke an invariant in three stories. What stayed is that a job's reservation holds its newest steps, which needs no account inside an account.
