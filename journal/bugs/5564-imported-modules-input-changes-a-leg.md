# 5564: A redistribution takes up an edited file that a module reads as workers import it

State: fixed. Harm: wrong. Found by the tester `campaigns`, a model.

## How it showed

A module of `import_on_workers` reads its gain from a file at import, which is where the manual says to keep open files and factorisations. The file is edited from 1 to 100 for the next batch job. After a redistribution, a dict's sum goes 8, 16, 24, 32, 832, 1632, with no `reason`. A recipe's state is reset in mid-run: 8, 16, 24, 32, 800, 1600, "since its definition has changed" (G7, X3). These are relatives of 5162 and 5164.

It showed in each run, also under `tailrace submit --keep`, and on b4ebbfcf too. The control edits the file without a redistribution, and passes.

## Cause

From reading: `ImportedFiles` keeps a module's text, but nothing of what its import reads. Each leg's executors import it anew. For the recipe, `FirstBuild.again` sees the change, but returns `replayed()` without checking that the replay has the first definitions.

## Fix

Such an analysis is `failed` in that leg, names the file and keeps its state, as one does whose compiled module has been rebuilt. The job's other analyses go on.

A later leg's compiler observes what each module reads as it is imported (`campaign/imports/import_inputs.py`). A module has changed if one of those files is newer than the job, and its variables are not shown to equal those at the job's start.
So a plain table goes on after a `touch`, and once the file is put back. A write to a file that the module keeps open is data, unless a variable differs. Testers found two faults in the first version: 5751 and 5752. Since 5833, most files are compared by their contents.
A recipe is checked in the same way, since no definition shows what a factorisation holds.

From reading, these changes are still not noticed: a changed listing, a folder that is exchanged for an older one, and anything that a compiled module or a worker's separate copy reads.

## Test

`test_no_leg_takes_up_a_file_that_has_changed_since_a_modules_import` in `tests/cluster/client/test_rebuilt_jobs.py`, with four kinds of module.

## Cost

Each submit digests the variables of such modules. One with a variable that cannot be compared, such as a factorisation, fails in all later legs once a file that was not hashed has been written or touched, until the job is replaced.

## What did not work

We rejected three rules on paper. By dates alone, copying the same inputs again would stop an analysis for good. By variables alone, so would a memo that the analyst had filled before the submit.
Keeping copies of the files would let the analysis go on, but HDF5 and others open theirs in C, and tables can have any size.
