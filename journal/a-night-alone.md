# Does the cluster get through a night alone?

[Who serves](who-serves.md), [slow and hung workers](stragglers.md), [joining through workers](joining.md) and [placements as differences](differences.md) had just landed.
A model that wrote none of them recorded what ranks and analysts sent and got back on real processes, and held the record to [the promises](../docs/guarantees.md). It also made two fixes, which nobody else has checked.

In two runs of half an hour with 61 random faults, nothing was lost, no checked value was wrong, and nobody had to act. **98.2% and 96.7% of the alerts came within a second, so the target of 99.9% is missed.**
Faults that were aimed found three ways in which results stop for as long as the trouble lasts. Two were fixed at once, and the third [later](hung-or-long.md).

All of it shared 32 cores with much other work, at a load average of 46 to 233. Each figure is from one run.

## What was checked

The ranks log every put and receipt, and the analyst every result with its time. The recorder is that of [the earlier check](unattended-checks.md), which is not in the repository.

| Promise | How | Outcome |
|---|---|---|
| Saved | No result is `lost`, `failed` or missing, and no receipt stays pending. An exact running sum shows a piece that is dropped or used twice. | Kept. |
| Whole and ordered | Steps come once and in order. Sums, derivatives, peaks and the PCA's count are worked out again from the ranks' data, but not its modes. A new client reads the last 200 steps again. | Kept. |
| Bounded | Every put is timed. All ranks get one verdict, and so do the analyses of one priority, unless suspended. | Kept. The longest put of the half hours took 166 ms. |
| Contracted | `tests.promises.soak` | Kept. |
| Quiet | | Not checked. |
| Apart | The main job gets no step that the alert skips. A suspended analysis costs the others none. | Kept. |
| Continuous | `tests.promises.campaign` | Kept, in four runs. |
| Unattended | Nobody starts a scheduler or gives anything up. New steps get all their results while the fault lasts. | Kept in the half hours. Broken by 2922. Hangs stopped an analysis too (2921, 2923). |

## The half hours

Both ran at once on a02d0847, before the fixes. Each worker had a network namespace. The main job was a running sum, a derivative and a PCA, and an alert had a job of a higher priority.
One rank in eight or sixteen had ten times the others' data, and four buffers.

About once a minute a worker, a machine or the leading scheduler was killed, paused, cut off, cut off one way, powered off or sent SIGTERM, for 15 to 30 s. Lost workers came back empty.

The first run was limited by cores. Offered 4 steps a second for 25 s, at a load of 154, its main job finished 2.6. That short measurement is the peak, which moves with the machine's load.
The second had its links capped, and repeats the earlier check.

| | 80% of the cores' peak | 80% of the links | The earlier check, 80% of the links |
|---|---|---|---|
| Workers, machines, ranks | 6, 3, 32 | 16, 8, 128 | 16, 8, 128 |
| Time between steps | 0.48 s | 1 s | 1 s |
| Steps, and faults | 3,773 and 31 | 1,821 and 30 | 1,821 and 31 |
| Load average: least, median, most | 46, 140, 233 | 50, 145, 233 | 27, 63, 116 |
| Lost steps, wrong values, stops | 0 | 0 | 0 |
| Alerts within 1 s of the last put | 3,706 (98.2%) | 1,760 (96.7%) | 1,773 (97.4%) |
| Within 2 s | 3,750 | 1,797 | 1,798 |
| Within 1 s, leaving out each fault and the 15 s after it | 1,258 of 1,258 | 633 of 634 | 595 of 595 |
| The alert's median and worst delay | 0.09 and 3.6 s | 0.26 and 4.7 s | 0.20 and 4.3 s |
| Steps that the alert skipped | 0 | 0 | 0 |
| Steps that the main job skipped | 679 (18%) | 209 (11%) | 64 (3.5%) |
| Times that a worker was relieved as slow | 2 | 3 | |

Most of the main job's skips name overload, and they follow the machine's load. The first run skipped 561 steps around its first 16 faults, at a load of 119 to 222, and 109 around the other 15.
So for the first quarter of an hour it ran beyond its peak, and not at 80%.

## Aimed faults

These had 3 to 12 workers and 16 or 24 ranks. Beside the running sum, a second exact sum kept state on every worker. Unless both holders were gone, nothing was lost or wrong.

### Hangs and long tasks

Steps came every 5 s. A dead mount was a task that sleeps for as long as a file names its machine, so the task could always be killed. The alert skipped no step, and was never a second late.

| Trouble | Skipped by that analysis | What happened |
|---|---|---|
| A dead mount on a machine with four workers | 24 of 37 | Suspended until the mount was mended ([2921](bugs/2921-relieved-workers-keep-a-rank.md)). |
| The same after the fix, as are the next two rows | 0 of 35 | The work moved after 12 s, and again after each try. |
| A dead mount, and 13 s later another machine loses power | 0 of 29 | It went on by itself. |
| Two dead mounts, 5 or 16 s apart | 24 of 38, 23 of 40 | Suspended until they were mended ([2923](bugs/2923-second-sick-machine-blames-the-analysis.md)). |
| An honest task of 15 s at every eighth step | 0 of 35 | The first two of four began twice. The slowest result took 28 s. |
| One of 30 s | 0 of 25 | It began twice, and took 42 s. |
| The same under 2923's failed fix, after a starved worker had been relieved | 9 of 25 | It began four times, and took 88 s. |
| One of 60 s | 12 of 39 | It began three times, and took 103 s ([2924](bugs/2924-long-task-starts-again-at-a-terms-end.md)). |

### One-way cuts

Sixteen kinds followed each other on one cluster, for 20 s each, with steps of 1 s. They lay between workers, machines, the leader, the ranks and the analyst.

| | Before | After the fix of [2922](bugs/2922-ranks-avoid-the-wrong-worker.md) |
|---|---|---|
| Median load average | 170 | 111 |
| The alert's silence while ranks cannot send to a machine, or to one worker | 21.9 and 21.3 s | 3.2 and 3.0 s |
| Its longest silence in the other fourteen | 4.2 s | 3.0 s |
| Steps that it skipped | 28 of 466 | 0 of 428 |

One kind was a ring, in which each of three machines could not send to the next. That is more than one fault. The alert went on, and the main job waited for the cut to heal.

### Both holders silent, and then back

Two machines of four were paused or cut off together eight times, for 7 to 40 s, and returned up to 8 s apart. Every sum stayed exact, and the cluster was whole 5 s after each return.
In three of the eight the alert waited too, once for 42 s. It has no state, but an analysis does not run while both workers that hold its results are [silent](silent-holders.md).

### All three workers lose power

| Who comes back, empty | The alert | The running sums |
|---|---|---|
| All, at the same addresses, after 20 s | Goes on 33 s after the loss | Go on after 37 s |
| Two of them | Goes on after 38 s | Wait until the third is given up |
| Three at new addresses, after 5 s | Waits until the old ones are given up | The same |

Each time the sums reported one `lost` step and began afresh, and reading their vanished results raised `ResultsMissed`, as the manual says.

## The long checks of `tests/promises`

| Check | Outcome |
|---|---|
| `soak` with 26 faults, `endings` with 25 runs, and `campaign` with 4, on 110a8834 | Kept. |
| `neighbours --cases hangs-in-a-recipe` | The check was wrong, and passes now. Its second run put the default time of 301 after the first one's 150, so the state [rightly](../docs/campaigns.md#which-run-a-restart-follows) began afresh. |

The others were not run. Nor were racks, damaged bytes, particles or separate machines tried.

## What the tests had missed

Both fixed bugs needed a little history: a second ill worker, or a worker that had left before the cut. The stories of those faults began with a fresh cluster and one victim.
The half hours missed them too, since none of their faults was a hang, or a cut between ranks and workers alone.
