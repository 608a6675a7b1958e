# Giving a core to the urgent analysis, and taking a demotion back

## The problem

A costly analysis was set to nice 12 when a cheaper one ran beside it. An ordinary user cannot lower niceness again, so one
cheap probe demoted the safety alert for good. The core also has to follow `priority`, and that order changes as jobs come and go.

## The options

We timed 50 ms of urgent work at nice 2, on one core beside an analysis whose tasks take 1 s each. It ran as an unprivileged
user, and each figure is the median of 25.

| The other analysis | The urgent work takes |
|---|---|
| Is as nice | 97.6 ms |
| Looks at a shared word between its tasks, and waits while the urgent one is busy | 97.6 ms |
| Is 6 steps nicer | 62.0 ms |
| Is 10 steps nicer | 56.3 ms |
| Is at nice 19 | 50.8 ms |
| Is under `SCHED_IDLE` | 50.0 ms |

Yielding between tasks gains nothing when a task is long, and long tasks are the reason for priorities. So the kernel has to
preempt, and the question is how to undo a demotion.

| To undo it | Outcome |
|---|---|
| Lower the niceness | Refused without `CAP_SYS_NICE` or a raised `RLIMIT_NICE`. |
| Replace the executor when it is idle | Not built. It must load its program and state again, and one that is behind is never idle. |
| **Replace the thread that runs the tasks** | 0.15 ms, with nothing reloaded. |

On Linux, niceness and the scheduling policy belong to a thread, and a new thread inherits them from its creator. The
executor's main thread is never demoted, and only starts the thread that works.

## What it costs

- A promotion holds only from the next batch of tasks. A demotion holds at once.
- An analysis cannot call `signal.signal`. Using the main thread until the first demotion would have made that fail only
  sometimes, which is worse.
- There are 24 steps from nice 2 to `SCHED_IDLE`. Two priorities get all of them, and three get 12 each, so the middle one keeps
  about 7% of a contested core.
- A task that has had the core, or slept, for 20 s goes last. Otherwise an endless loop at a high priority would starve every job.
