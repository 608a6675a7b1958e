# 9204: `--adopt` is dropped if the simulation reaches the new cluster first

State: fixed. Harm: lost. Found by the tester of the operator's tools, a model.

## How it showed

The edited analysis started afresh, and nothing said that the option had been ignored.

## Cause

The restored recipe took the first steps, and its states made the adoption count as spent.

## Fix

The restored recipe takes no step of a new start. See [restored-recipes.md](../restored-recipes.md).
On a cluster that stays up, the old job still serves the next run, so pass `--replace` and `--adopt` before that begins.

## Test

`test_an_edit_adopts_its_state_although_the_simulation_has_come_first` in `tests/cluster/campaign/test_restored_recipes.py`. The tester's script waits for a job before it submits one, so it no longer reaches a verdict.

## Cost

See [restored-recipes.md](../restored-recipes.md).
