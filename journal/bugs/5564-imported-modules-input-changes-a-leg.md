# 5564: A redistribution takes up an edited file that a module reads as workers import it

State: open. Harm: wrong. Found by the tester `campaigns`, a model.

## How it showed

A module of `import_on_workers` reads its gain from a file at import, which is where the manual says to keep open files and factorisations. The file is edited from 1 to 100 for the next batch job. After a redistribution, a dict's sum goes 8, 16, 24, 32, 832, 1632, with no `reason`. A recipe's state is reset in mid-run: 8, 16, 24, 32, 800, 1600, "since its definition has changed" (G7, X3). These are relatives of 5162 and 5164.

It showed in each run, also under `tailrace submit --keep`, and on b4ebbfcf too. The control edits the file without a redistribution, and passes.

## Cause

From reading: `ImportedFiles` keeps a module's text, but nothing of what its import reads. Each leg's executors import it anew. For the recipe, `FirstBuild.again` sees the change, but returns `replayed()` without checking that the replay has the first definitions.

## Fix

None has landed.

## Test

`tests/known/cases/leads/imported_modules_input_changes_a_leg.py`, as an expected failure.
