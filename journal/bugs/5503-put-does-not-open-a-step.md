# 5503: A code that ends its steps by `BetweenStepPairs`, without `BeginStep`, has them merged into one

State: fixed. Harm: wrong. Found by the tester `connectors`, a model.

## How it showed

BP5 opens a step at the first `Put`, and `BetweenStepPairs` is then true. Under the engine it stays false. A code that does `Put`, and then `if (BetweenStepPairs()) EndStep()`, writes three steps to a BP5 file, with the particle sums 2, 4 and 6. The engine published one `ok` step with the sum 12 (E1, E2). With a global array the code dies of "the blocks of 'u' on rank 0 overlap". So does one that puts only its initial state without `BeginStep`.
This is what remains of 4720. It showed in Python and C++ on ADIOS2 2.13, and in C++ on conda-forge's 2.12.1.
It showed on every try, of two or more, and the control passes.

## Cause

Only `BeginStep` sets the flag (native/source/adios2_missing_calls.h).

## Fix

The plugin also replaces the table's entries for `DoPutSync` and `DoPutDeferred`, which it finds by the names of their symbols. Each sets the flag once its `Put` has succeeded.
A rank with nothing to put then skips such a code's `EndStep`. So a step that only a `Put` has opened no longer shows that the program marks all its steps, and that rank's empty file is still a step.

## Test

`test_a_put_opens_a_step` in `tests/cluster/engine/test_engine_steps.py`. The test after it guards the rank without particles. Both ran on ADIOS2 2.13 only.

## Cost

A code with only particles that calls `EndStep` but never `BeginStep` has its empty files treated like those of a code that calls neither.

## What did not work

Nothing else was tried.
