# 5402: A function with quantities of a Pint registry fails every step

State: fixed. Harm: stops. Found among the manual's rough edges, where earlier testers, all models, had left it.

## How it showed

A function that multiplied a module's quantity by `ureg.s` was accepted, and failed each step with "different registries" (L8).

## Cause

A quantity's own pickle leaves its registry behind, and takes the default one of the process that loads it. The function's `ureg` was copied beside it.

## Fix

A quantity or a unit is made again by the copy of its own registry.

## Test

The case `a registry of Pint` of `test_a_worker_gives_the_answer_of_the_analysts_process` in `tests/unit/executor/copies/test_modules.py`.

## Cost

The registry travels with each function that uses one of its quantities. The tests need Pint.
