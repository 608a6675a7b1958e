# 6343: An edit shows through a file that an import has kept open

State: fixed. Harm: wrong. Found by the tester of analysts' code.

## How it showed

A module of `import_on_workers` has `TABLE = np.load(path, mmap_mode="r")`. The file is edited in place from 1 to 100. The values were 1, 1, 100, 100, all `ok`, and failed only after the next crash or redistribution.
The manual says that such a file must keep its contents, or else the steps fail.

## Cause

The [pins](../pinned-imports.md) were compared only with what a new import had read.

## Fix

An executor notes which of those files its imports have left open. Before a step emits anything, it looks at their dates, and hashes one again if that has moved. Other contents fail the step, and the executor makes way for a new one, which the pins then judge.
A `touch` changes nothing, and neither does a file that is renamed into place, since the executor still has the old one.

## Test

`test_no_step_sees_an_edit_through_a_file_that_the_import_has_kept_open` in `tests/cluster/own_code/test_pinned_imports.py`.

## Cost

One `stat` for each such file whenever a step emits values. A file that is open for writing too is left out, since the module's own functions may write it. So is one that compiled code has mapped and then closed.
