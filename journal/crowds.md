# A hundred small jobs beside an alert

The case has 64 ranks with a step a second, four workers, an alert, and a hundred lower recipes that each keep a time average. It is `growth.py --jobs 100 --recipes` of the study of faults, without its crash.
Those jobs are not idle: each makes a state for each rank and step. So a step makes 12,800 items in the stores, and 6,400 states in the engines.

## What the stores spent their time on

A sampling profile of one store showed five costs that grew with the square of the jobs, or with the jobs times the backlog.

| Cost | Now |
|---|---|
| Each state that arrived went through all drivers, and tried to start its step. | Drivers are listed by their state's pipeline, and try once for each batch of messages. |
| Each run state judged every item. | Items are also listed by their form, which is their key without its partition. |
| Each heartbeat looked for lost inputs of every waiting step, and each look went through all tiles. | It looks only if some rank cannot supply the step, only at that step's tiles, and only up to the first step that can still be worked on. |
| Each commit went up the relay tree with every pipeline's timings, which were merged again. | Timings travel and are merged when they change. Every worker, and not just the root, holds a commit back until its priority's last. |
| The garbage collector walked the items. | Items are not tracked, and share their sets of workers. |

The third made an overload feed itself. A backlog slowed the stores, which lengthened the backlog, until the lower jobs skipped every step. At a restart it still took 60% of a store after its first cure, since draining pipelines always look.

## Equal workers that were called slow

An engine works in rounds, and a pipeline's time ran from a round's beginning to its own turn. That depends on its place in the round, which differs between workers. With a hundred stages, some worker was always five times as slow as the others in one of them.
An engine's pipelines now share the slowest one's timing. [6980](bugs/6980-one-slow-step-moves-work-for-ever.md) was a second cause.

That does not end all such moves. When four engines and four stores share four full cores, one engine may really get half as much as the others, and nothing says that differently named machines share their cores.

## Figures

These are single runs on four cores of a busy machine. Its load was about 20 for the first two rows, and 40 to 70 for the others. CPU times are in milliseconds a step.

| | Alert beside 100 jobs: median, worst (ms) | The lower jobs | Stores | Executors | The last ten submits (s) | Moves of ranks |
|---|---|---|---|---|---|---|
| Before | 198, 382; 3,540 during the submits | Skipped every step | 1,597 | 1,431 | 1.4 | 5 |
| The first three rows of the table above | 87, 101; 905 during the submits | Fell behind | 1,339 | 1,517 | 0.99 | 1 |
| All five, and engines timed as a whole | 72, 138; 214 during the submits | Got every step, 2.2 s late | 1,335 | 1,904 | 0.82 | 0 |
| The same, with others' changes | 56, 726 at a move | Got every step, 0.65 s late | 1,216 | 1,501 | 0.88 | 2 |
| With the cures for a restart | 67, 348 at a move | Fell behind | 993 | 1,457 | 0.9 | 2 |

The rows differ in how many steps the lower jobs got, so the stores' times understate the gain. The alert alone took 14 to 27 ms, and beside one lower job 28 to 36 ms.
A restart had all jobs running after 45 s, and its ranks were ready after 9 s. The run before the cures for a restart was stopped after about 80 s without that, and an earlier measurement had 136 s.

## What is left

A trace of two steps shows where the alert waits. The store spends 0.3 ms on each lower tile, since it asks each of a hundred drivers, and reads the alert's value only after that batch. A run state takes it 3 ms, and a timestamp 1 to 2 ms.
The rest is waiting for a core. The engines take 250 µs for each rank and job, a quarter of it to pickle and unpickle the state.

## What was not built

- **One item for all of a worker's small states of a step.** Saves, resumes, fences and moves all name a state by its partition. The per-item work that is left is about a third of a store's time.
- **Holding the lower engines back until the alert's result.** A slow rank would then hold them too, and a hung alert for good.
- **Keeping each analysis' part of `Reservations` from plan to plan.** A submit still plans all jobs about four times. That was a fifth of the scheduler's time during the submits, but about 50 ms of a submit's 900.
- **Compiling only a few recipes at once.** It saves no CPU time, and a recipe that hangs would hold the others up.
