# Release 0.8.0, as its users will meet it

The release tester is a model that wrote none of the source. It had eight cores of a machine whose load was between 20 and 50.
The checks ran on `8e2ccdb5`, and the installations on `a8340a82`, which changes only the manual. So they lack the fixes and the tuning that came later.

| Number | Harm | What |
|---|---|---|
| [7410](../bugs/7410-a-running-recipe-begins-with-a-skip.md) | promise | A recipe that ranks no longer wait for was `running`, and then began with a skip. |
| [7411](../bugs/7411-a-sum-of-a-transposed-view-overruns-put.md) | promise | A rank's sum of a transposed view overran `put`, which 0.7.0 did not. |
| [7412](../bugs/7412-the-generator-gives-up-on-an-unconfirmed-submit.md) | in the checks alone | The generator's analysts gave up on a submit that a lost scheduler had listed. It showed in one of 42 fresh seeds, and the others passed. |

We found no loss and no wrong value. [Three weak tests](changed-tests-after-2a8158aa.md#three-tests-made-strict-again) are strict again.

## What earlier releases stored

0.4.0, 0.5.0, 0.6.0, `b4ebbfcf`, `fb377968` and 0.7.0 each ran 14 steps on three ranks, once. They stored them both with `--keep` and with `job.save` and `capture.save`.
The recipe had three averages, two derivatives, a lag, a window, an alert, two PCAs, two PODs, two scans of our own and a capture. From 0.5.0 on it also had a sketch.

- Today's reader gave every variable as the old one does, with its axes and units, with and without superseded rows. All 23 captures, old and new, had the right elements.
- Both directories then resumed at step 10 on four ranks. Every value up to step 24 matched a run that never stopped, to a relative 2e-5. The last averages, sums and variances also matched NumPy.
- The lags and windows of 0.4.0 warm up again, as they did in 0.4.0. The sketch of 0.5.0 keeps its own signs. A capture's `since` is the restart's step.

On `4182f414`, all six opened and resumed again with the same outcome. These fields were small, and had no particles or redistributions. [An earlier tester](stored-data-and-legs.md) had those.

## Their examples and manuals

Today's tests of the manual and of the examples ran on each release's own pages and examples, with today's source.

| Release | Passed | Failed |
|---|---|---|
| 0.7.0 | 34 | 2 need examples that it did not have. |
| 0.6.0 and 0.5.0 | 31 each | 3 need examples that they did not have. |
| 0.4.0 | 32 | 3 as above. One looks for an example on another page, where it passes. One submits a name twice to one cluster, where the page says "on another cluster". |

The batch script and `restarting.py` of 0.7.0 passed four of the tests of Slurm, among them a lost node and the time limit. We did not run the earlier batch scripts, which `UPGRADING.md` says to replace.
`run.py` is the same in all releases, and ran. No public name, argument or option of 0.7.0 is gone, and no default in a signature or an option has changed.

## Pickles

We pickled every public name, results, tables, a status, a `Block` and a contract with each of the four releases.
Results and tables all load. No contract does, nor does `with_turnover` from before 0.7.0, nor 0.4.0's `Block`, status and most of its functions.
No release's manual says that a user may pickle those. Keeping a dozen old modules for them would not be worth it, so `UPGRADING.md` lists them.

That page also lacked two steps: to link compiled codes again, and to copy the Slurm script that waits for the save on SIGTERM.
Among the results to distrust it lacked the dashboard's banner (6015), and a replacement's `skipped` results (6242), whose test we saw fail on 0.7.0.

## Installation

| Way | The demo |
|---|---|
| `uv run --no-dev tailrace demo` in a fresh clone | 300 of 300 steps |
| A wheel, with pip in a new environment | The same |
| The source distribution, likewise | The same |
| `uvx --from git+file://...` | The same |

After `pip install '.[tables]'`, the README's example ran with 64 bridges on `tailrace cluster`, and its alert named the right cell.
Chromium showed the dashboard of the wheel's demo with no error in its console, and no failed request.

## The old cases

All 414 cases ran once, for the first time on this source. As written, 211 of the 223 for `b4ebbfcf` passed, and 171 of the 191 for 0.5.0.
That includes those that need other Pythons. No control was run.

| Cases that did not pass | Why |
|---|---|
| 510 | **A regression,** which is 7411. It failed twice, and passed on 0.7.0. |
| 4521, 4531 | They are open. |
| 213, 512 | They are limits that the manual states. |
| 116, 131, 219, 4208 (`redistribute`), 4414 | A rule has changed, as [before](cases-after-exact.md). |
| 130 | A new cluster now [gives silent workers up](ranks-and-their-links.md). |
| 115, 515 (the hang), 521 (the higher job) | Their set-ups are [outdated](old-cases.md), as on 0.7.0. |
| 4132 | The recorder grew by 51 MB, and the case allows 50. A second run gave 39 MB, and 0.7.0 failed with 50. The bug made it 135 MB. |
| 114, 517, 4131, 4404, 4405 | The plan refuses their jobs. Copies pass with the limits that 0.7.0 needed. |
| 310, 311, 312, 313 (three forms), 4217 | The restart has two candidates. Copies pass with `TAILRACE_FOLLOWS`. Under more load, 311 had first ended before its recorder did, which we did not trace. |
| 119 | No run forms. A copy passes with `launch=`. |
| 4312 | It passes once its message allows for a hidden row. |
| 4712 | The engine no longer raises. The step is `failed` and names the missing species, and a copy that accepts that passes. |
| 4412 | Ranks now make its mean, so no backlog forms. It passes with the mean of a sine. |
| 335 | Its remount found the disk busy, twice. It passes if that is repeated. |

## A wrong guess

Three of the generator's tests failed after our change to its judge, and we blamed the load. The same seed on the unchanged source showed the real cause: our new field made a put's text grow exponentially.

## On the released source

The lead repeated the stored data of all six old commits on `cb0e0705`, and they opened and resumed with right values.
Of the 414 old cases, with the mended copies, 400 pass. The other 14 are those above: 115, 116, 130, 131, 213, 219, 510, 512, 515, 521, 4208, 4414, 4521 and 4531. Of those, 510 is the regression [7411](../bugs/7411-a-sum-of-a-transposed-view-overruns-put.md).
The checkout was deleted by mistake near the end of that run, so the last 48 cases had no verdict, and were run again in a new one.
