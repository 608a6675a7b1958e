# 1365: A job is refused for a module that the workers never need

State: fixed. Harm: stops. Found by the tester of the fixes to analysts' code. The fixes of [813](813-changed-module-setting-is-ignored.md) caused it, so no release has it.

## How it showed

The analyst had changed a variable in a module that only a logger's formatter used, or a `plot` method that no analysis calls. The job was refused, as that module was missing on the workers.

## Cause

A worker imported the module of every setting.

## Fix

It leaves out the settings of a module that it cannot import. A call that does need the module fails by itself. Both cases pass.

## Test

`test_a_setting_in_a_module_that_the_worker_lacks_stops_no_call_that_does_without_it` in `tests/unit/graph/test_settings.py`, which fails without the fix.

## Cost

None.

## What did not work

Nothing else was tried.
