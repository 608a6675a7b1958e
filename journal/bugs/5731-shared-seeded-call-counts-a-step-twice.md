# 5731: With no fault, a function that draws and remembers its steps counts one twice (from the fix of 5523; works in f548b603 and b4ebbfcf)

State: fixed. Harm: wrong. Found by the tester `functions`, a model.

## How it showed

An `apply` keeps the means so far, and gives their sum with a bootstrap error from a seeded generator. The job publishes it and its `time_average`. The sums are `ok` 1, 21, 121, 1121, where 1, 11, 111, 1111 is right (L6, B1, U1, and language.md: "`f` runs once for each step").
It showed in 3 of 3 runs. The control leaves the average out, and passes. It is a regression: f548b603 and b4ebbfcf pass. The manual mentions the second call, but no upgrade step does.

## Cause

By reading: a call that several pipelines make now has `may_be_first` false, so its first draw leads to `Watcher._repeat`. That makes the second call on the live copy, which keeps what both calls did to it. Before, only a call that had moved or had no right was called twice.

## Fix

The fix of 5523 had caused this. A shared call keeps the seed's own numbers, and is made once, if its copy's variables have changed by its first draw. See [the rule](../noise-by-step.md).

## Test

Noise now comes from `tailrace.noise`, and a draw from a copied generator fails its step.
`test_a_function_is_called_once_for_each_step` in `tests/unit/executor/test_noise_by_step.py`.

Up to 0.7.0: `test_a_shared_function_that_remembers_is_called_once_with_the_seeds_numbers` in `tests/unit/executor/copies/test_generators.py`, and the tester's case.

## Cost

Such a copy is pickled twice, and 5523 is back for these functions. What a function keeps outside its copy, as in a file, is not seen, and still gets its first step twice.
