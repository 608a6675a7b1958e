# Do the promises hold with nobody there?

The ledger, final offers, the leadership log, stand-ins, checksums and retiring workers were all new at once. A model that wrote none of them recorded what ranks and analysts
were told on real processes amid faults, and held the record to [the promises](../docs/guarantees.md). It also made the three fixes below, which nobody else has checked.

In 248 faults within runs, no accepted step was lost, no value was wrong, and nobody had to act. A check of restarts found one wrong answer.
**The target of 99.9% of alerts within a second is missed at one fault a minute: 97.4% came in time.**

## What was checked

| Promise | How |
|---|---|
| Saved | No result is `lost`, `failed` or missing, and no receipt stays pending. An exact running sum and the PCA's count show a step that is dropped or used twice. |
| Whole and ordered | Steps come once and in order. Sums, derivatives and peaks are worked out again from the ranks' data. A new client reads the last 200 steps again. The PCA's modes were not compared. |
| Bounded | Every put is timed. All ranks get one verdict, and so do all analyses of one priority. Some analysis uses each accepted step. |
| Contracted | Only by the long checks in `tests/promises`, since the main job here reads everything. |
| Quiet | `tests.promises.traffic`. |
| Apart | No job gets a step that a higher one skips. Hung analyses were not tried. |
| Continuous | `tests.promises.campaign`. |
| Unattended | Nobody starts a scheduler or gives anything up. New steps must have all their results while the fault lasts, if that is 8 s or more. |

## The long runs

Sixteen workers on eight machines each had a network namespace and a link of their own. There were 128 ranks in eight processes, and eight ranks had ten times the data of the others, with four buffers.
They put 79 MB every second. The main job was a running sum, a derivative and a PCA. An alert had a job of a higher priority.

Each link was capped so that the ranks' bytes filled 80% of it. With no fault, that cost none of 41 steps, and 95% cost 2 of 61. After the loss of a machine the others are at 91%.

About once a minute a worker, a machine or the leading scheduler was killed, paused, cut off, cut off in one direction, powered off or sent SIGTERM. The fault lasted 15 to 30 s.
Lost workers then came back empty, as after a reboot. The first scheduler was never replaced by hand. A cut left the contact file's folder in reach.

All of it shared one machine of 32 cores with much other work.

| | First run, a20fd996 | Second run, with the fixes |
|---|---|---|
| Steps, and faults | 1,821 and 31 | 1,101 and 18 |
| Load average: least, median, most | 27, 63, 116 | 21, 51, 72 |
| Lost steps, wrong values, stops | 0 | 0 |
| Steps that the alert skipped | 0 | 0 |
| Steps that the main job skipped | 64 (3.5%) | 37 (3.4%) |
| Alerts within 1 s of the last put | 1,773 (97.4%) | 1,072 (97.4%) |
| Within 2 s | 1,798 | 1,087 |
| Within 1 s, leaving out each fault and the 15 s after it | 595 of 595 | 390 of 390 |
| The alert's median and worst delay | 0.20 and 4.3 s | 0.17 and 3.6 s |
| The worst put | 39 ms | 28 ms |

A crash or a SIGTERM rarely makes an alert late. A silent worker costs one or two, since it takes 1.5 s to notice. If it also kept the leading stand-in, it costs three or four.
At about 1.6 late alerts for each fault, 99.9% allows one fault in 27 minutes.

The main job skips about as many steps when the workers come back as when they go. That move is planned, so it is the first place to look for a gain.

## Other runs

These had 16 ranks and no caps. The load average was between 37 and 116.

| Run | Faults | Steps | Skipped by the main job, and by the alert | The alert's longest silence |
|---|---|---|---|---|
| Two machines of two workers, with the scheduler on one | 20 | 607 | 11, 4 | 12.1 s ([2582](bugs/2582-deaf-machine-stops-the-other.md)) |
| Two machines of one worker, steps of 0.5 s | 33 | 1,214 | 51, 7 | 10.3 s (2582) |
| Two machines, faults of 45 to 50 s | 10 | 707 | 29, 17 | 13.8 s (2582) |
| Two machines, mostly one that hears nothing, after the fix | 9 | 237 | 6, 0 | 5.4 s |
| Ranks and clients given `tcp://`, and every fault at the leader | 15 | 427 | 4, 0 | 4.7 s |
| The first workers given `tcp://` too, and 149 jobs that came and went | 23 | 507 | 0, 0 | 5.5 s |
| 410 submits at four priorities, steps of 0.5 s | 27 | 1,214 | 48, 11 | 3.7 s |
| Faults of 0.8 to 5 s every 10 s, steps of 0.25 s | 48 | 2,026 | 232, 0 | 4.2 s |
| Faults of 80 to 90 s | 9 | 1,007 | 1, 0 | 4.3 s |
| A stalled folder | 5 | 204 | 69, 53 | 20.4 s |

**Jobs that come and go.** All 3,182 of their sums were exact. Of the 410 submits, 25 were refused because the ranks' four buffers were too few, and were told so.
Amid faults the slowest `submit` took 6.2 s, and the slowest `cancel` 9.5 s.

**A stalled folder.** It was a FUSE mount whose server was paused for 23 s. That alone cost nothing, and a job was submitted, read and cancelled in 0.6 s.
A crash or pause during the stall stopped new results until 0.6 to 1.8 s after its end, as the manual says. So did a SIGTERM to the worker that kept the leader.

**`tailrace stop`** was tried in eight settings: a healthy cluster, a dead or paused scheduler before and after the takeover, a cut-off scheduler's machine, and a stand-in's worker paused or cut off.
Everything in reach ended, and a scheduler that woke later exited. A silent worker lives on, and once it was not named ([2581](bugs/2581-stop-misses-a-silent-worker.md), fixed).

## The long checks of `tests/promises`

| Check | Outcome |
|---|---|
| `two-machines`, `endings` and `minutes-takeover`, on 605392d1 | Kept. |
| `campaign`, on 605392d1 | **Failed.** A restart went on from a mistaken run's states ([2583](bugs/2583-short-run-displaces-the-parent.md), fixed). |
| `campaign`, `late-workers`, `soak` and `tight-memory`, on 483aeb36 | Kept. The seed of `campaign` was the same, but timing decides its runs, so only the unit test shows the fix. |
| `traffic`, on 483aeb36 | **Failed**, for two puts of 227 and 354 ms ([2584](bugs/2584-put-overruns-among-many-bridges.md), open). From 64 to 256 ranks a calm step went from 4.8 to 5.2 messages. From 32 to 512, a submit went from 27 to 32, and a failover from 21 to 29. |
| `hanging` and `kept` | Stopped after a minute for want of cores, so there is no verdict. |

The other long checks were not run. Nor were racks, damaged bytes or separate machines tried here.
