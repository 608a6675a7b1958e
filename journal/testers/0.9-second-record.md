# The second tester of the record: notices under faults, legs and replaced clusters

A model tested `ceb5a862` for 50 minutes on four cores, and then the fixes of its finds for ten. In the record, each machine was a network namespace.

## Finds

| Number | Harm | In 0.8.0 | What happens |
|---|---|---|---|
| 11001 | untold | no verdict | A killed `submit --keep --notify` that is run again tells nothing of a firing in between. |
| 11010 | untold | not tried | After that fix it still does not, if the alert was behind at a redistribution. |
| 11011 | untold | not tried | Nor does it tell of a run that was aborted or closed in between. |
| 11003 | untold | yes, with no notice | A failing alert on a window is told as `warmup`, and a second one only after the quiet time. |
| 11006 | untold | not tried | A `stop` that is true on one step of a backlog sends no `StopSignal`. |
| 11008 | untold | yes | An alert on a spectrum stays quiet for good once the time step changes. |
| 11000 | untold | no | A sound alert on a spectrum is called blind after a redistribution. |
| 11004 | stops | yes | A lower job whose step is longer than a leg computes that step again and again, and publishes nothing. |
| 11002 | promise | yes | `watch` mixes a slow alert's steps with its replacement's, and tells one firing twice. |
| 11009 | promise | not tried | A firing that lasts through the command's kill is told twice. |
| 11007 | promise | yes | Once a worker is silent, every later redistribution takes 1 to 3 s more. |
| 11005 | intended | yes | After a redistribution, `wait_for_analysis` waits for a lower job's backlog. |

[The index](../bugs/INDEX.md) has their present states. The cases of 11000 to 11003 and 11007 passed once each after their fixes.

## The record

Three or four ranks ran in lockstep under two recipes of different priorities. Those had alerts, running sums, a spectrum, and an alert that took up to 4 s on some steps.
Each recipe had a `submit --keep --notify`, and a `watch --json --notify --on-alert`, with a quiet time of a millisecond.

My own checker compared alerts and sums with NumPy, exactly, and the recordings with what `watch` had printed. It checked order, gaps, verdicts and the time of each put.
It also compared the firings that each of the three commands was told with those in the results. I read the other notices beside the list of faults. I planted no wrong value to test it.

Eleven runs had about 7,100 steps, 26,500 values and 1,000 firings. The last two came after fixes.
Workers and schedulers were killed or paused, and workers retired. Machines and racks were killed, paused, cut off, flapping, slow or without power. Ranks and analysts were cut off, and watchers paused.
Simulations redistributed, closed, crashed and rolled back. Whole clusters were replaced after a kill, a SIGTERM or a silence with `--lost-timeout`.

| Promise | Verdict |
|---|---|
| B1, B2, G1, G2, G7, S4, X3 | They held. No value was wrong, and no single fault lost or doubled an accepted step. |
| B3, G3 | No put took over 0.2 s, and no two ranks disagreed. |
| W1, W2, W3 | Recipes came back, readers followed, old workers joined, and each state that lacked steps said so. |
| R5, R6, C3 | Each firing that `watch` printed was told once, except after a killed `submit`. The only false notices were those of 11000. |

I did not check memory, the contract, traffic, particles, streams, pools, damaged bytes or skewed clocks.

## The changes that I read

- **10050** left 11000 and 11003. **10051** gave `blind` for the results that a replaced cluster took with it.
- **10501** held. A code without a clock restarted twice through the engine, under ten analyses with strides, hops and failed steps. None began again.
- **10550** held under repeated pauses with legs and restarts. 11007 is its relative for a worker that stays silent.
- **3f74972a** held as far as I can tell. After four minutes of short pauses and flapping links, all six workers served.
- **10700** I only read. Four cores cannot make its load.

## Leads

- After SIGTERM, `submit --keep --notify` stays while the run is open, and keeps its summary of repeated firings. A kill at the time limit would lose that summary.
- An alert hung and was replaced at once. No `blind` came in the next 20 s, although about 60 steps had no value. This ran once.
- A recorder that is run again after its run has closed waits for the next run, even under `--until closed`.
- A rollback that closed near the end of the crashed run left the next restart two candidates. It started afresh and said so, but `open_results` then hid all earlier rows, as in 8014, although this recipe had states.
- When a link fell to 2 Mbit/s for 12 s, the top alert twice skipped 12 to 26 steps. That is probably 8701.
- Ranks that were cut off from one rack for 12 s caused four or more epochs, and a step of 4 s was computed seven times.
