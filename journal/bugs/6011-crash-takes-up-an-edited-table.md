# 6011: After a crash, a module of `import_on_workers` silently reads its edited table

State: fixed. Harm: wrong. Found by the study of the open bugs, a model.

## How it showed

A dict's module reads a gain as it is imported. The file is edited from 1 to 100, and the worker is killed. The sums were 1, 2, 102, 202, with no `reason`.

## Cause

Only a redistribution looked at what an import reads.

## Fix

[The first import's reads are pinned](../pinned-imports.md). The tester's case now gives 1, 2, `failed`, `failed`, and names the file.

## Test

`tests/cluster/own_code/test_pinned_imports.py`.
