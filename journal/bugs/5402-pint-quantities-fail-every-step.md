# 5402: A function with quantities of a Pint registry fails every step

State: fixed. Harm: stops. Found among the manual's rough edges, where earlier testers, all models, had left it.

[A default registry now travels by name](../values-or-refusal.md), and the test passes. The sections from "Fix" on are history.

## How it showed

A function that multiplied a module's quantity by `ureg.s` was accepted, and failed each step with "different registries" (L8).

## Cause

A quantity's own pickle leaves its registry behind, and takes the default one of the process that loads it. The function's `ureg` was copied beside it.

## Fix

None holds. Use `import_on_workers` for the module with the registry.

## Test

`test_so_do_a_constant_and_the_registry_that_a_function_names` in `tests/cluster/own_code/test_quantities.py`.

Up to 0.7.0: `tests/cluster/own_code/test_quantities.py`, as an expected failure.

## What else was tried or weighed

A quantity was first sent with a copy of its registry. That broke `pint.Quantity` beside an application registry (5468), and the digest missed its definitions (5461). One shared copy of the application registry mended those, but not a package's constants (5542), nor quantities in a state (5543), which is pickled apart. Those were worse than this bug, so both fixes were undone.

A third fix acted only where a copy already held one registry, and gave its quantities back to it, also those among the call's arguments. The test and the earlier cases passed. But a pickled state does not say which registry its quantities came from, so those of the default one were moved too (5788). It was undone as well.

Left to try: make every registry the worker's application registry, and send only the definitions and options in which it differs.
