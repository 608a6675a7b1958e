# 4613: Workers use other settings

State: partly fixed. Harm: wrong. Found by the tester `leads`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

After `lab.GAMMA = 1.4` on an installed package the result is `ok` 1.5 for 2.5. With `import`, a module of mine whose import configures a library gives 0.3333 for the script's 0.33. Installed modules travel by name, and copied ones are not run (executor/copies/ownership.py:46). The changelog admits both. 0.6.0 gets both right.

## Fix

A copy lists the plain values that its code reads in installed packages of up to 100 files, through their functions and classes (`executor/copies/settings.py`).
A worker compares them with its own import as it loads the copy, and the job is refused with both ways out. Paths are left out, and so are the names that this code assigns.
The list travels beside the pickle, and the code that digests definitions is untouched.

Still open: a module whose import configures a library, for which there was no time. Nor are dicts, lists, arrays, class attributes or large packages compared,
or a package that is imported only inside a function.

## Test

The tests of installed packages in `tests/unit/executor/copies/test_modules.py`. One of them had asserted the worker's stale value as right, and now demands the refusal.
The tester's case passes in its first form, and still fails with `import`.

## Cost

A value that differs in each process, such as the time of the import, is refused too if the code reads it. `import_on_workers(package)` accepts the workers' values.

## What did not work

Nothing else was tried.
