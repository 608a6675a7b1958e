# 1372: In a notebook, a function that uses a logger is refused

State: fixed. Harm: stops. Found by the tester of analysts' code.

## How it showed

In a Jupyter kernel, after `logging.basicConfig()`, a job whose function called `log.debug` was refused: "module '_pydevd_bundle' is missing on the workers". 0.5.0 does not have this bug, which came with the fix of [bug 813](813-changed-module-setting-is-ignored.md).

## Cause

`Reach` goes from the logger through its handler's stream into the kernel, though a logger travels by name. `installed_settings` then takes a constant of the kernel's debugger for a setting, and the workers must import its module.

## Fix

That of [bug 1365](1365-setting-in-an-unneeded-module.md): a worker passes over a setting whose module it cannot import. The walk also stops at a logger, since going through the kernel took 3 to 5 s for each call.

## Test

`test_the_workers_need_no_package_that_is_only_behind_a_logger` in `tests/unit/graph/test_missed_settings.py`.
