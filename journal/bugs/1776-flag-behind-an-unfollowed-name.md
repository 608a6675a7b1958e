# 1776: A flag arrives without its solver if its holder cannot be followed

State: fixed. Harm: stops. Found by the third tester of analysts' code. 0.5.0 does not have this bug, which came with the fix of [813](813-changed-module-setting-is-ignored.md).

## How it showed

After a trial call every step failed, if a flag's holder came from `for k, s in STATES.items()`, from `with`, or from a name that is assigned twice. So it did with a private `self.__ready`, and with `setattr(S, k, v)`.

## Cause

The write was not followed to its object, so the flag was sent. The factorisation cannot be pickled.

## Fix

It ended with [one copy for each call](../one-copy-for-each-call.md). A flag and what it stands for are copied together, under whatever name they were stored, or the call is refused.

## Test

`tests/unit/executor/copies/test_modules.py`.

## What 0.6.0 did

The rest of this entry describes that release, whose mechanism is gone.

If a function has stored something that cannot be pickled, a flag that it tests and sets to True stays behind in every holder. Private names are spelt as Python does. Four of the five cases pass. `setattr` with a computed name remains, as part of [1453](1453-set-up-through-another-name.md).

## Cost

What the functions have stored is pickled once for each call that is written, without the arrays' contents.

## What did not work

Taking `setattr` with a computed name for a write to every attribute was rejected on paper. A setting on the same object would then stay behind, which trades failed steps for a wrong `ok`.
