# 5402: A function with quantities of a Pint registry fails every step

State: fixed. Harm: stops. Found among the manual's rough edges, where earlier testers, all models, had left it.

## How it showed

A function that multiplied a module's quantity by `ureg.s` was accepted, and failed each step with "different registries" (L8).

## Cause

A quantity's own pickle leaves its registry behind, and takes the default one of the process that loads it. The function's `ureg` was copied beside it.

## Fix

The repair is narrower than the two that failed. It acts only where a copy already holds one registry, and that is not the application's. Once such a copy is loaded, the registry's quantities and units are given back to it.
So are those among the call's arguments, such as a state (`executor/copies/installed/quantities.py`). No quantity takes a registry along, and the pickles of states are as they were.

## Test

`tests/cluster/own_code/test_quantities.py`. The cases of 5468, 5542 and 5543 still pass.

## Cost

By reading, three forms still need `import_on_workers`: a constant in a unit that the analyst has defined, a function that names the application registry, and one that names two registries. A constant whose function names no registry loses its system of units (5787).

## What else was tried or weighed

A quantity was first sent with a copy of its registry. That broke `pint.Quantity` beside an application registry (5468), and the digest missed its definitions (5461). One shared copy of the application registry mended those, but not a package's constants (5542), nor quantities in a state (5543), which is pickled apart. Those were worse than this bug, so both fixes were undone.
