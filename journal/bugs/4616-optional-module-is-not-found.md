# 4616: A step does not find an optional module beside its recipe

State: fixed. Harm: wrong. Found by the tester `leads`, a model.

## How it showed

A step that looked for `local_settings.py` by `find_spec` took its default: `ok` 1 for 100.

## Cause

Only modules that import statements name were sent.

## Fix

It had ended with the fix of [3262](3262-size-or-date-of-an-unread-file.md), which the tester did not have. Its case passes.

## Test

`tests/unit/executor/copies/test_modules.py`, and for a name that is worked out `tests/cluster/campaign/test_observed_reads.py`.

## Cost

See 3262.
