# 1367: A helper's setting is missed though no function writes it

State: fixed. Harm: wrong. Found by the tester of analysts' code.

## How it showed

The workers computed with the file's value, as `ok`, after each of three changes: `S.scale = 2` where a method of another class sets `self.scale`, `C["g"] = 2` where a decorator was given `C`, and `Config.get().g = 2` on a singleton. 0.5.0 has this bug too. It is a relative of [bug 813](813-changed-module-setting-is-ignored.md).

## Cause

`Memos` knows an attribute by its bare name, whatever the class, and takes all inside a memo for part of it. A decorator's closure is no variable, so nothing compares it.

## Fix

It ended with [one copy for each call](../one-copy-for-each-call.md). Objects that a function has made and kept are copied like any other, and so are the entries of a `functools.cache`.

## Test

`tests/unit/executor/copies/test_modules.py`.

## What 0.6.0 did

The rest of this entry describes that release, whose mechanism is gone.

A write now belongs to an object, and not to a name ([1454](1454-trial-call-still-resets-a-state.md)). The variables of a function's closure are compared like its defaults.
An object that a function has made from no arguments is sent if an attribute has another value than the constants that its class and the functions give it. The tester's three cases pass.

What remains is any other change inside an object that a function has made and kept: under `functools.cache`, from arguments, or in an attribute that is computed.
A fresh import has no such object to compare with. Sending every one would send each memo of [813](813-changed-module-setting-is-ignored.md), and Python cannot fill a `functools.cache` from outside.

## Cost

None that was measured.

## What did not work

The fresh import could call a cached function that takes no arguments, and compare its result. That was rejected on paper. It would run the analyst's loaders twice more, and a cached solver that a trial call has used would differ too.
Its flags would then be sent without their set-up, as in [1453](1453-set-up-through-another-name.md), and 0.5.0 ran those programs rightly.
