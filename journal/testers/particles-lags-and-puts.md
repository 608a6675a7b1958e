# The tester `steps`: provisional steps, lags at borders, and refused puts

I read 659524c1, 6522194d and 7f5157bc, and tested ed5da35a for about 25 minutes on three cores.

## Finds

| Number | Harm | What happens |
|---|---|---|
| 5423 | lost | While an analysis finishes the leg or run before, a step without room is `accepted` on the ranks and `skipped` by all. |
| 5425 | stops | After the recorder of a particle recipe is killed, an equal alert skips every step, and `close` waits for minutes. b4ebbfcf passes. |
| 5421 | stops | A new lower job that reads particles makes a higher job with a seeded generator fail every later step. |
| 5422 | stops | A suspended reader of particles, beside a second reader, makes an alert on a field skip every step. |
| 5424 | wrong | A refused put just before the clock first repeats mixes all later steps, with no abort. |

## What held

- About 40 random runs of 44 steps, with two or three rank processes and two or three workers. Each had one fault: a killed, paused or retired worker, a killed or paused scheduler, a killed machine, or a paused rank.
  They mixed that with oversized steps, failed steps, refused puts, redistributions, restarts, replacements, late jobs and up to three priorities. A checker compared receipts, statuses and values. Only 5423 came of it.
  In the last dozen runs the check for 5423 was off if an analysis was slow. Two runs with large lags raised alarms that were the checker's fault: it did not know that such a lag is `lost` with its input. I checked a sample of their values by hand.
- 32 random expressions of lags, windows, derivatives and a static array agreed with NumPy through four redistributions that changed that array. They were small and large, as dicts and as recipes.
- Four restarts under `--keep`, with eight analyses each, were right. The checkpoint's step was skipped for room, or had failed, or the first run was that of b4ebbfcf, with and without a failed step.
- Peeks at a lag and at its sum gave no wrong value between failed steps (14 peeks).
- One large lagged step kept no later step out (4 runs).
- A higher alert skipped only the one or two steps after a redistribution that was not waited for, beside a slow or hung lower reader (4 runs).
- With a solver that holds the GIL, and with steps of 15 ms, no step of particles was skipped, as under b4ebbfcf (3 runs of each).
- Six patterns of refused puts from Fortran, with staging and a redistribution, mixed nothing. Nor did nine of eleven patterns in Python. The other two are 5424. C was tested only through Fortran's calls.

## Seen once, and not filed

- One repeated time is remembered for good. After the times 0, 0, 1, 2, 3, a second try at time 4 aborts the run. api.md speaks only of the times "around" a refused put. The changelog's advice covers it.
- With a falling clock, a refused put followed by `redistribute` does not abort the run. `wait_for_analysis` raises, all later steps are skipped, and the run ends `closed`.
- After a redistribution, `wait_for_analysis` waited 10 s for a slow reader of a lower priority.

## Not tried

- The leads of earlier testers.
- `start_draining` also makes unsettled provisional steps firm. A refusal that is still on its way could then give `failed`.
- The epoch of 5421 may also begin a higher job's long task again.
- `replay` with particles that do not fit, against Y1.
- Partitions, a killed rank, and the workers' memory when they take every granted tile after a loss.
