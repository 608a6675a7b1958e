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
| Ten jobs on the target's contract, on 32 machines and on 8 | | 27.7 and 30.3 GB |
| The same if each of them lags by a step | | 36.9 and 40.3 GB, which misses the target of 32 |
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
| Only a joiner can be too small for a backlog | After a loss, a small worker that stood by for nobody became the only standby, in 7 of 120 histories. | No worker gets a new duty until the backlog fits. Some of this remains, as [2381](bugs/2381-cover-among-unequal-workers.md). |
| 21 GB alone ride out a hang | The top priority's window is the ranks' four buffers less the lag, so steps were still skipped. | It takes six buffers as well. A window beyond the buffers was not built, since every overload would then copy its backlog between workers. |
