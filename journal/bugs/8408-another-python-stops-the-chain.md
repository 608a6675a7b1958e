# 8408: Another minor version of Python stops the chain

State: fixed. Harm: stops. Found by the tester of the operator's tools, a model.

## How it showed

After all processes had changed from Python 3.11 to 3.12, each batch job was refused with `WrongPythonError`.

## Cause

The command compared the file's text, and went on with the restored bytecode.

## Fix

The scheduler compares a digest of the code itself, with the version of its Python. See [restored-recipes.md](../restored-recipes.md).

## Test

`test_the_same_recipe_is_another_one_on_another_python` in `tests/unit/scheduler/test_kept_recipes.py`. The tester's case passes with 3.11 and 3.12.

## Cost

See [restored-recipes.md](../restored-recipes.md).
