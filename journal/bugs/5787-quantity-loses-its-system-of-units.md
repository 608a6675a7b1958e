# 5787: A Pint constant of a cgs registry gives SI base units on the workers (rest of 5402; no regression)

State: fixed. Harm: wrong. Found by the tester `takeovers`, a model.

[Such a registry is now refused with its quantities](../values-or-refusal.md), unless workers import it. The test is `tests/unit/executor/copies/test_quantities.py`, and the sections from "Fix" on are history.

## How it showed

A function takes `(u.mean() * spacing).to_base_units().magnitude`, where `spacing` is 2 km of `UnitRegistry(system="cgs")`. The result is `ok` 2,000 for Python's 200,000 (L8). The entry of 5402 and the README know only of failed steps.
It showed in 3 of 3 runs. The control, whose function also names the registry, passes. It is no regression: f548b603 and b4ebbfcf are wrong too.

## Cause

By reading: the copy holds no registry, so the quantity takes the worker's default one (executor/copies/installed/quantities.py). Nothing compares its system or definitions with the analyst's.

## Fix

None has landed. The control passed only with the fix of 5402, which is undone. Make the quantity inside the function, or use `import_on_workers`.

## Test

`test_any_other_is_refused_with_its_quantities` in `tests/unit/executor/copies/test_quantities.py`.

Up to 0.7.0: `tests/known/cases/leads/quantity_loses_its_system_of_units.py`, as an expected failure.

## What did not work

A quantity whose registry has another system than Pint's default took that registry along. The case then passed, and so did scans with such a state.
But each call added 63 kB to the job's transcript, against about 30 bytes. So some 17 calls would end a dict at a redistribution, as in 5785. And a quantity's digest was the same in both systems, so a state would have gone on after that edit, as in 5461.
