# 5383: An upgrade resets the states of float32 meshes with a `unitSI`

State: fixed. Harm: lost. Found by a fixer, a model, from a lead of an earlier one. The fix of [4804](4804-unit-si-overflows-single-precision.md) caused it, so no release has it.

## How it showed

`b4ebbfcf` saved the states of a float32 mesh with `unitSI` 2, which came through the engine. After the upgrade the same program restarted, and its average began afresh, since the run now had float64.

## Cause

Such a mesh is now float64. An array's type is part of a state's grid, and of every definition that uses the array.

## Fix

For a state of format 4, the recipe is also traced with those arrays in single precision whose shapes the state has in single precision. If that gives the state's digest, the state goes on, and is widened as it is read.
Its grid may differ in the same way. A narrower type, or any change of type under a later format, still starts a state afresh.

## Test

`test_states_go_on_from_the_release_that_applied_unit_si_in_float32` in `tests/cluster/engine/test_engine_upgrades.py`. `b4ebbfcf` wrote its sample through the engine. It has an average, two sums, a lag and two kinds of POD, and restarts twice.

## Cost

A state does not name its arrays, so up to 15 sets of them are tried, all of them first. Each is one more run of the recipe, while a state of format 4 does not match. A run that mixes many such meshes with true float64 ones of the same shape may still start afresh. By reading, `adopt` now serves there.
A simulation that itself goes from float32 to float64 just at this upgrade keeps its states too.
