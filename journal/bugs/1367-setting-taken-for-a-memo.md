# 1367: A helper's setting is missed though no function writes it

State: partly fixed. Harm: wrong. Found by the tester of analysts' code.

## How it showed

The workers computed with the file's value, as `ok`, after each of three changes: `S.scale = 2` where a method of another class sets `self.scale`, `C["g"] = 2` where a decorator was given `C`, and `Config.get().g = 2` on a singleton. 0.5.0 has this bug too. It is a relative of [bug 813](813-changed-module-setting-is-ignored.md).

## Cause

`Memos` knows an attribute by its bare name, whatever the class, and takes all inside a memo for part of it. A decorator's closure is no variable, so nothing compares it.

## Fix

A write now belongs to an object, and not to a name ([1454](1454-trial-call-still-resets-a-state.md)). The variables of a function's closure are compared like its defaults.
An object that a function has made from no arguments is sent if an attribute has another value than the constants that its class and the functions give it. The tester's three cases pass.

What remains is any other change inside an object that a function has made and kept: under `functools.cache`, from arguments, or in an attribute that is computed.
A fresh import has no such object to compare with. Sending every one would send each memo of [813](813-changed-module-setting-is-ignored.md), and Python cannot fill a `functools.cache` from outside.

## Test

`test_a_setting_arrives_that_the_function_only_reads` in `tests/unit/graph/test_missed_settings.py`, whose case `cached` is expected to fail.

## Cost

None that was measured.

## What did not work

The fresh import could call a cached function that takes no arguments, and compare its result. That was rejected on paper. It would run the analyst's loaders twice more, and a cached solver that a trial call has used would differ too.
Its flags would then be sent without their set-up, as in [1453](1453-set-up-through-another-name.md), and 0.5.0 ran those programs rightly.
