# 8038: The latest results of no declared size are dropped

State: open. Harm: lost. Found by the tester of memory, a model.

## How it showed

Twelve `dask.delayed` analyses each returned 18 MB, on workers of 500 MB. A reader that took 0.3 s for each, and for which the simulation waited, got `ResultsMissed` for 4 or 5 of 60.

## Cause

Such results may take a quarter of a worker's limit. Beyond that even an analysis' latest is dropped ([406](406-results-outside-the-plan.md)).

## Fix

None. Declare the result's size, as `apply(shape=, dtype=)` does, and the job is planned or refused. A recorder's results are never dropped.

## Test

`tests/known/cases/latest_results_are_dropped.py` is an expected failure.

## What did not work

- **Never dropping the latest** was built. The same job then took a worker to 546 MB of 500, in two of two runs, and more analyses take it as far as they like. Under an enforced limit that kills both holders of every job's results.
- **Refusing or skipping once the sizes are known** cannot save the steps that are accepted by then. Before its first step, a function that returns 60 MB looks like one that returns a number, and two or more steps are on offer. Those results must be held, dropped or failed. It would also stop jobs whose readers keep up, which lose nothing today.
- **Failing such a step** was tried for 406, and lost steps after a crash.

What is left to try is to hold an analysis back, as for a recorder, while a reader is attached and has yet to take its latest result.
