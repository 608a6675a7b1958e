# 5732: Probes that are picked once with a seed differ between analyses, and change at a move (from the fix of 5522; works in f548b603 and b4ebbfcf)

State: fixed. Harm: wrong. Found by the tester `functions`, a model.

## How it showed

A function picks four cells on its first call, with a seed, and keeps a running sum of them. Python picks 5, 3, 7, 2. With no fault, `seen` and `seen[1:]` of one job have the cells 5, 3, 4, 6 and 2, 7, 5, 4, all `ok`. With one analysis and a redistribution (the argument `moved`), the cells change in mid-run.
language.md promises a function that fills a table once "the same numbers in every copy" (L8, U1). Each form showed in 2 of 2 runs. The control keeps no sum, and passes. It is a regression: both forms have the right cells on f548b603 and b4ebbfcf. noise-by-step.md names this misjudgement, but the README does not.

## Cause

By reading: any function that remembers its steps gives another answer on the second call, so `Watcher._repeat` takes its table for stored noise. `_without_store` then draws the table again, seeded by the step at which that copy begins.

## Fix

The part of the fix of 5522 that had caused this is [taken back](../noise-by-step.md#what-did-not-work). Its fixer had foreseen this kind of function, and wrongly took it for rare.

## Test

Noise now comes from `tailrace.noise`, and a draw from a copied generator fails its step. Fixed numbers are drawn before the call.
`test_a_draw_fails_the_step` and `test_a_generator_that_is_only_held_or_is_made_inside_does_no_harm` in `tests/unit/executor/copies/test_generators.py`.

Up to 0.7.0: `test_a_function_that_remembers_has_the_seeds_table_in_every_copy` in `tests/unit/executor/copies/test_generators.py`, and the tester's case.

## Cost

5522 is only partly fixed.
