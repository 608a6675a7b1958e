# 8038: The latest results of no declared size are dropped

State: partly fixed. Harm: lost. Found by the tester of memory, a model.

## How it showed

Twelve `dask.delayed` analyses each returned 18 MB, on workers of 500 MB. A reader that took 0.3 s for each, and for which the simulation waited, got `ResultsMissed` for 4 or 5 of 60.

## Cause

Such results may take a quarter of a worker's limit. Beyond that even an analysis' latest is dropped ([406](406-results-outside-the-plan.md)).

## Fix

Each result is on two workers, and both used to drop the same ones. Now a worker drops its second copies first, since readers ask the coordinator. The same memory then holds twice as many different results, and the tester's case loses none.

A result is still dropped if those that one worker *coordinates* take over a quarter of its limit. Declare the result's size, as `apply(shape=, dtype=)` does, and the job is planned or refused. A recorder's results are never dropped.

## Test

`test_second_copies_make_way_before_any_latest_result_is_dropped` in `tests/cluster/worker/test_large_results.py` has the twelve analyses.
`tests/known/cases/latest_results_are_dropped.py` now has sixteen, and is an expected failure.

## Cost

A result whose second copy has gone is missed after a crash of its coordinator. As many survive a crash as before.
With twelve analyses and no reader, a worker of 500 MB peaked at 450 to 464 MB in four runs, against 448 to 459 MB in five before. The machine was busy.

## What did not work

- **Never dropping the latest** was built. The same job then took a worker to 546 MB of 500, in two of two runs, and more analyses take it as far as they like. Under an enforced limit that kills both holders of every job's results.
- **Refusing or skipping once the sizes are known** cannot save the steps that are accepted by then. Before its first step, a function that returns 60 MB looks like one that returns a number, and two or more steps are on offer. Those results must be held, dropped or failed. It would also stop jobs whose readers keep up, which lose nothing today.
- **Failing such a step** was tried for 406, and lost steps after a crash.
- **Letting no uncommitted second copy cost a result** was the first form of the fix. It peaked at 455 to 483 MB, since results of the step before stayed longer. Looking again after each commit did not help (469 and 472 MB).
- **Holding an analysis back while an attached reader has yet to take its latest result** was built as [a prototype](8038-hold-back.patch), and lost on both counts.

The table has one run each on a busy machine, with two workers of 500 MB, three steps, and a reader that takes 0.3 s for each result. It gives the results that were read, and a worker's peak. Its middle column is the first form of the fix.

| Analyses, and the simulation | Before | Second copies first | Held back |
|---|---|---|---|
| 12, waits for the reader | 33 of 36, 472 MB | 36 of 36, 463 MB | 31 of 36, 472 MB |
| The same, and every reader has asked once before the first step | | | 36 of 36, 480 MB |
| 12, runs ahead | 27 of 36, 504 MB | 36 of 36, 477 MB | 36 of 36, **517 MB** |
| 16, waits for the reader | 39 of 48, 526 MB | 47 of 48, 526 MB | 48 of 48, **584 MB** |

In the last two rows too, the readers of the held-back job had asked beforehand. A plain loop over twelve iterators does not: it asks for the last one only after it has read the others, so no worker knows of that reader in time.
Where the readers are known, every analysis still keeps one result, which is "never dropping the latest" again. To bound that, one analysis would have to wait for the reader of another. A reader that takes them in another order than the workers' turns would then wait in a circle.
An iterator that is left lying in a notebook would also make its whole priority skip steps. Those two objections are on paper only. No fix is left to try.
