# 11102: The upgrade steps do not say that 0.8.0's kept recipes are left out

State: fixed. Harm: promise. Found by the tester of the operator's tools, a model.

## How it showed

A cluster of 0.8.0 with a recipe got SIGTERM. A scheduler of this release with the same contact file then had no job, in two of two tries. It warned that the recipes must be submitted again, but no page said so.

## Cause

A scheduler leaves out the recipes that another version has kept (`scheduler/leadership/recipes.py`), since different versions refuse each other. `UPGRADING.md` lacked that step.

## Fix

It now has the step. Saved states and recordings are not affected.

## Test

None, since only the manual has changed.
