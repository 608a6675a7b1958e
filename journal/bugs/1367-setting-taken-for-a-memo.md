# 1367: A helper's setting is missed though no function writes it

State: open. Harm: wrong. Found by the tester of analysts' code.

## How it showed

The workers computed with the file's value, as `ok`, after each of three changes: `S.scale = 2` where a method of another class sets `self.scale`, `C["g"] = 2` where a decorator was given `C`, and `Config.get().g = 2` on a singleton. 0.5.0 has this bug too. It is a relative of [bug 813](813-changed-module-setting-is-ignored.md).

## Cause

`Memos` knows an attribute by its bare name, whatever the class, and takes all inside a memo for part of it. A decorator's closure is no variable, so nothing compares it.

## Fix

None yet.

## Test

`test_a_setting_arrives_that_the_function_only_reads` in `tests/unit/graph/test_missed_settings.py` is expected to fail.
