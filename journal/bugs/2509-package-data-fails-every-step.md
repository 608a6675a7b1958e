# 2509: Reading a helper package's data fails every step

State: fixed. Harm: stops. Found by [the tester of physicists' recipes](../physicists-recipes.md).

## How it showed

A function of `plasma.diag` called `pkgutil.get_data("plasma", ...)`. Every step failed with "plasma.diag.flux was not copied". It worked in 0.6.0.

## Cause

The copy lacked the package, so the worker imported it. Its `__init__.py` then met the partial copy of `diag`.

## Fix

A module's copy brings its packages along, without their variables.

## Test

`test_a_module_of_a_package_finds_that_packages_data` in `tests/unit/executor/copies/test_modules.py`.
