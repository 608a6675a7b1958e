# What the last checks of 0.7.0 showed

## Problem

Does the released source keep [its promises](../docs/guarantees.md) under load and faults? A model that wrote none of the product recorded what ranks put and what analysts got back, and judged that.
No long check had particles, streams or redistributions on real processes, so it wrote `tests.promises.mixed`. There one simulation has ranks in Python, C and Fortran.

The last pass ran on `d6961401` and on `32d31660`, which adds the fixes of bugs 3582 and 3583. The later fix of 3584 was not checked. The pass found no loss and no wrong answer. All ran on one shared machine of 32 cores, with a load average of 34 to 193.

## What checks each promise

| Promise | Evidence |
|---|---|
| Saved, whole and ordered | Running sums that show one lost or doubled piece, in `soak`, `endings`, `compiled`, `congested` and `mixed`. |
| Bounded | Every rank's verdict and the time of each `put`. A put's measured wait for a core is excused. |
| Contracted | Each receipt's bytes, in `soak` and `campaign`. |
| Quiet | `traffic`, with 4 and 16 workers. |
| Apart | `neighbours` and `hanging`. |
| Continuous | `campaign`, `kept` and `mixed`. |
| Unattended | `mixed`, in which nobody starts a scheduler or gives anything up. |

These leave out the dashboard, ADIOS2, the brief's speed and its 4,096 ranks.

## Half an hour with nobody there

```sh
python -m tests.promises.mixed DIRECTORY --seed 40 --light --runs 1 --ranks 24 24 --machines abcdef --mbit 100 \
    --repeats 400 --leg-steps 0 --checkpoint-every 60 --priorities 1 0 --strikes 30 --gap 60 --lasting 2 25 --period 1.31
```

Twenty-four uneven ranks put a field of 23 MB and up to 100,000 particles. Six workers had a link of 100 Mbit/s each, so the links set the peak, and not the cores.
We found the peak without faults, on the source of 40 minutes before. Offered 2 steps a second, the main job analysed 0.947. It skipped none of 150 at 0.95 a second, and 20 of 176 at 1.09.
On `d6961401` the same overload gave only 0.835, at a load of up to 175, so we kept the higher figure. The run put 0.763 a second, which is 81% of it. A dead worker was started again when its fault ended.

| On `d6961401` | Result |
|---|---|
| Faults | 30, of 19 kinds, in 1,805 s |
| Steps | All 1,379 were accepted, and every analysis used each once. None was skipped. |
| Alerts within a second | 1,342, or 97.3%. The median was 0.32 s, counted from before the ranks computed the step, and the slowest took 3.2 s. All but one of the late ones came during a fault or within 8 s of its end. |
| `put` | 20 of 33,096 took over 0.2 s by the clock, and at most 0.41 s. None did without its rank's wait for a core. |

## The last pass

| Check | Commit | Result |
|---|---|---|
| `tests.promises`: `soak`, `soak-gil`, `endings`, `campaign` and the three `minutes` | `d6961401` | All seven kept their promises. |
| Its other 21 checks | `32d31660` | Twenty kept them. One group of `neighbours` failed at `hangs-beside`, so its six other cases last ran on `7140303b`, and passed there. |
| Among those, `mixed` twice | `32d31660` | 6 runs, 31 legs, 36 faults and 770 accepted steps, with no violation. |
| Fresh simulator seeds | `32d31660` | One of 480 in twelve scenarios failed: a firewall got its run aborted ([3529](bugs/3529-a-firewall-gets-a-living-run-aborted.md)). None of 540 had failed on `b4ebbfcf`. |
| The 191 cases of bugs that were known in 0.5.0 | `d6961401` | 161 pass. The others are below. |
| 34 cases of campaigns, promises, environments and ordinary use | `d6961401` | All pass, the two launches in containers among them. |
| A flipped bit in data and in a length, one slow step, and a PCA at 70% speed | `d6961401` | All four pass. The PCA got 71% of the steps. |

The four cases of load and the one under Open MPI ran only on `b4ebbfcf`. `many_analyses.py` had three evictions there at a load of 190, and none in three tries on reserved cores at `4f026b2e`. The others passed.
The case of a lost Slurm node was not run. `congested` kept its promises on three earlier commits.

`kept` first ran out of time on `d6961401`, because its own judge took almost ten minutes over 295 missed rows. That judge is quicker now.
Three checks can still fail by chance, since these bugs are open: `endings` ([3522](bugs/3522-close-waits-for-a-paused-rank.md)), `hanging --carry` ([3523](bugs/3523-relieving-a-worker-gives-up-the-cover.md)) and `hangs-beside` ([3528](bugs/3528-a-hang-is-suspended-late-under-load.md)).

None of [the four failures of 0.6.0](last-checks.md) came back. No story of `hanging` lost a step, `traffic` passed twice, and `kept` always found its rows. We did not trace the old failures of the last two.

### Troubles that used to need an operator

Each is one run on `d6961401`, mostly with steps of 5 s.

| Trouble | Goal | Result |
|---|---|---|
| The scheduler is killed, paused or powered off | No skip, and the alert at most 4 s late | Met: 0.2, 0.1 and 2.3 s. |
| All workers get SIGTERM | Nothing lost | Met. |
| A rack loses power | No loss and no skip | Met. |
| Both holders are silent | Only those that need them wait | Met. Only the average skipped steps, and it lost its state once the workers were given up. |
| Tasks hang on one machine | Its work moves within 30 s | Met. No step was skipped, and the slowest result took 15 s. |
| One worker is slow | At most 2 skips | Met, with none. |
| Links are saturated | None evicted, and 63% of the steps | **Missed.** None was evicted, and 58% were analysed. |
| A worker dies at 85% of the links' capacity | Only what the other links cannot carry, which is 4.1 steps | Met: 4 of 23. |
| A rank dies beside a silent machine | Aborted within a minute | Met: 43 s. |
| Installing a placement takes 5 s | It recovers | Not run, since it needs a changed source. |

### The 30 cases that do not pass

| Cases | Why |
|---|---|
| Two of 102, 114, 408, 517 | Their jobs are now refused for lack of a reservation. With more memory they pass. |
| 515 | The same. With 1.3 GB it passed once, and once the next run's job was refused and told to cancel the hung one, as the promise allows. |
| 116, 521 | The promises changed: a cancel takes no offer back, and a higher job needs its own reservation. |
| One of 110, 117, 118, 119, 121, 320 | They count on what has changed: that SIGTERM ends a cut-off worker, that a silent worker is not waited for, where a recipe is compiled, that ranks need no name, that `start=-1` stays within a run, and a flag's type. Adapted, they pass. |
| 313, 326 `b`, 339 | They demand what their fixes have changed. In 313 the restart no longer guesses between two runs. |
| 213, two of 220, 512 | They are stated limits. |
| 218, 219 | They stop at a mistake that is now caught. Adapted, 219 reports only the difference that its entry keeps. We did not adapt 218. |
| 115 | It gives no verdict. Its proxy looks for a message on a link that is now encrypted. We did not adapt it. |
| 301, 311, 326 `d`, 340, 615 | They allow a command a fixed time, and pass with more time or slower steps. In one pair of busy runs, a returning recorder took 14 s for 20 captures, against 7 s in 0.6.0. |
| 519 | Its job starts after the step that should hang, which is [3525](bugs/3525-a-job-after-an-alert-starts-four-steps-late.md). With a later hang it passes. |

## What the earlier passes found

| Bug | Harm | State |
|---|---|---|
| [3524](bugs/3524-a-restart-follows-the-abandoned-run.md): a restart follows an abandoned run | wrong | Fixed. Of 4,000 random histories, 54 chose that run before, and none after. |
| [3526](bugs/3526-a-returning-worker-ends-a-ranks-leg.md): a returning worker makes a rank drop its steps | lost | Fixed. It did not show in over 100 further faults amid redistributions. |
| [3527](bugs/3527-mistaken-runs-push-the-true-states-out.md): mistaken runs push the true states out | lost | Fixed at the second try. |
| [3521](bugs/3521-a-hang-costs-the-next-run-two-steps.md), 3522, 3523, 3525 | promise | The first is fixed, and the second partly. |

We also aimed at fixes that only their authors had tried, all on real processes.

| Fixes | Trial |
|---|---|
| 2882 | A higher job read 35 MB of particles on each worker, beside a lower one that could never fit. It got all 30 steps, twice. |
| 2923, 2924, 3581 | A second machine that hung 2 or 20 s after the first cost no step. At 8 s it cost 14 before the fix of 3581, and none after. A task of 50 s started twice. |
| 3081, 3205, 3223 | `mixed` restarts a lower recipe, redistributes right after checkpoints, and sums a product that overflows float32. |
| 3082 | The next run began within a second, behind a job that had never got its memory. |
| 3181, 3182 | Amid twelve cuts and losses of the leader, the slowest alert took 2.5 s. The case of a blip of the whole network passes. |
| 3183, 3301 | Full links carried 18 steps of 31, as the entry says. In `congested`, `close` took up to 25 s. |
| 3201 to 3204 | Twelve dicts went through eight legs and two faults, and a stream's two readers agreed through 60 quick legs. A table of 271 legs was whole, and a restart from the fifth resumed. A hang through four legs cost the other states no step. |
| 3222 | No soak showed it. We did not provoke the case that is left. |

## What we learnt

The three serious bugs had all come in since 0.6.0, and two of them need no fault. Those two came from old checks with new seeds, and the third from putting features together.
Running the same story on the last release told a regression from noise within minutes.
