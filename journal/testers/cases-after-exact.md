# Do the earlier cases still pass, now that facts have replaced the guesses?

The tester `cases`, a model, ran every case of the earlier releases once, on four cores of a very busy machine.

| Cases | Commit | Pass as written | Changed by a rule | As on 0.7.0 | Only under load | Came back | Not run |
|---|---|---|---|---|---|---|---|
| Those of `b4ebbfcf` | `53deab91` | 212 of 223 | 3 | 7 | 0 | 1, fixed since | 0 |
| 6001 to 6017 | `53deab91`, and `332ef075` for 6013, 6016 and 6017 | 11 of 15 | 3 | 1 | 0 | 0 | 0 |
| Those of 0.5.0 | `332ef075` | 162 of 191 | 7 | 13 | 5 | 0 | 4 |

Each case had a `TAILRACE_LAUNCH` of its own, except those of 119, 4508, 6009 and 6012, which start two simulations. 6014 and 6015 have no case. No control was run.
"As on 0.7.0" rests on [the last checks](last-checks.md) and [the mended copies](old-cases.md). Only the case of 4409 was run on 0.7.0 again.

The rules were still being mended meanwhile. So on `86ab0f0e` I began the cases of 4201 to 4319 again, without the slow one of 4314. Of the 43 that ended in the time that I had, 40 passed. The others were those of 4208, 4217 and 4312, as below.

## One bug had come back

The case of 4409 failed in 3 of 3 runs, and passed in 2 of 2 on 0.7.0. The coordinator's executor grew by 30 MB every second step, until a step failed with `MemoryError`. Its worker reached 560 to 576 MB, against 387 MB.
My first guesses were the load, and the new digest of a function's variables. Meanwhile the suite had found [6281](../bugs/6281-executors-keep-their-results.md), a cycle that kept pickled values alive.
On `332ef075`, which has that fix, the case passes with 403 MB. I did not try that fix alone.

## A rule has changed what these expect

| Case | What the user gets now | A copy with the upgrade step |
|---|---|---|
| 119 | No run forms. The ranks are told to run `export TAILRACE_LAUNCH=$(uuidgen)` or to pass `launch=`. | It passes with a `launch=` for each member. |
| 310 (long form) | A fresh start. The reason lists both candidates, `follows`, `tailrace forget` and the states to adopt. The earlier rows are hidden, so the case raises `KeyError`. | It passes with `follows`. The state goes on from step 19, and names the gap. |
| 311 | The same. | It passes with `follows`. The copy also waits 12 s for the recorder in place of 4, because of the load. |
| 312 | The earlier rows are hidden. The recipe has no state, so **no result has a reason**. The recorder's log says what to write, since `c574426f`. | It passes with `follows`. |
| 313 (three forms) | A fresh start, with the reason of 310. | All three pass with `follows`. I tried `tailrace forget` on the first, and it passes too. |
| 4208 (`redistribute`) | The sums are still those of the first leg's blocks: [4, 8], where the new blocks have [7, 5]. They are `ok`, and **have no reason**. The manual states this rule. | With `replace=True` after the redistribution it passes: [7, 5], with a reason. |
| 4217 | A fresh start, with the reason of 310. | It passes with `follows`. |
| 4312 | A fresh start with that reason, which the case allows. It raises `KeyError` as it formats its message. | It passes once the message allows for a hidden row. With `follows` it starts afresh too, rightly, since the restored list lacks that run's states. See below. |
| 6006 | A fresh start, with the reason of 310. | It passes with `follows`. |
| 6010 | The second try raises, and names `step=1` and `step=2`. | It passes with `step=`. |
| 6011 | The steps fail. The reason names the file, and says to put its contents back or to replace the job. | Once the file is back, the sum goes on: 1, 2, `failed`, 3, 4. |

In 4312 with `follows`, the reason said that no run is known by that `bridge.id`, and then offered the same run by its other id. I did not try that offer. The run's states are not in the list, so it cannot bring them back.

## These did not pass on 0.7.0 either

| Case | Why |
|---|---|
| 4129, 4521, 4531 | They are open, or only partly fixed. |
| 4131, 4404, 4405 | The plan refuses their jobs. They pass with 322, 702 and 702 MB, as on 0.7.0. |
| 4414 | It gives no verdict, since a step whose particles have no room is skipped. |
| 6005 | The bug is cured: no accepted step is left out of the state. The case also demands that a dict go on in a new cluster, to which nobody submits it. And it counts 7 steps without a result of the alert, which has no `--keep`. By their times, the new cluster accepted those before that job had started. |
| 102 (two forms), 114, 207, 517 | The plan refuses their jobs. They pass with the limits of the mended copies. |
| 515 (the hang), 521 (the higher job) | The plan refuses their jobs. Their mended copies failed on 0.7.0, and I did not run them. |
| 115 | Its set-up is outdated. A long check has replaced it, which I did not run. |
| 116, 213, 219, 512 | They show their faults, as the last checks record. |
| 131 | Only `tailrace stop` empties a living cluster. |

## These failed only under load

Each passed as written in one later run, with at most one other case beside it.

| Case | What had happened |
|---|---|
| 301 (`quick`) | The cluster had not saved step 39 within the case's 25 s. That happened twice. |
| 326 (`b` and `d`) | The case kills the second recorder after 10 s. Copies that allow 40 s passed under load. |
| 335 | The remount found its disk busy. |
| 340 | The recorder did not end in time. A copy with a slower simulation passed under load. |

## Not run

The cases of 329, 330, 418 and 419 need other Pythons, as on 0.7.0.
