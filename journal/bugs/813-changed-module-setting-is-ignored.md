# 813: A variable that was set in the analyst's own module is ignored

State: partly fixed. Harm: wrong. Found by the clients' tester.

## How it showed

After `settings.LEVEL = 5`, a function that read it counted 2 in `evaluate`, and 6 on the cluster.

## Cause

An importable module is pickled by name, and the workers import its file afresh.

## Fix

When a call is written or a recipe is sent, `graph/rules/settings.py` compares the variables that it reads with the literals in
their modules' files. If one differs, loading checks that it has that value there too, and otherwise refuses the job with a way
out.

What remains: a variable whose value in the file is computed, such as an array, a class attribute, and a module that is installed
or imported inside the function. In `evaluate`, a call that was written before the first change sees the later value.

## Test

`test_a_setting_that_the_workers_would_not_have_is_refused` in `tests/unit/graph/test_freezing.py`.

For what remains, `test_a_computed_setting_reaches_the_workers_or_is_refused` in `tests/unit/graph/test_freezing.py` is expected to fail.

## Cost

None that was measured.

## What did not work

Two designs were rejected on paper. Sending all of the analyst's modules by value fails for any that holds a file or a lock.
Comparing every variable with the workers' would refuse a module that notes its host or its start time.
