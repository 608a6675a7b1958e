# A job keeps its first build

**Superseded by [traced once](traced-once.md),** except for rules 2 to 4. The code that this entry describes is in release 0.7.0.

A job is built again for each leg. Bugs 5162 to 5164 and 5167 came from building it out of the files and objects of that moment.

## The rules

1. **A recipe's first build in a run is written down** (`campaign/first_builds.py`): its definitions, the texts of its modules, and a transcript of its calls. The scheduler keeps that as a document of the campaign.
   Each later leg runs the recipe. If its inputs or definitions differ, it is run once more on the first blocks, which tells a changed file from a changed decomposition. If it has changed, the transcript serves, as a dict's does.
2. **What cannot be built as it was fails alone**, for that leg.
3. **A state waits while its analysis has none in a leg.** `Span.left_out` names those, whether they did not fit, failed to build, or were absent. Pruning and carrying across gaps both read it.
4. **A transcript has the texts of the modules that workers import** (`campaign/imports/imported_files.py`). It has digests in place of compiled modules, and of texts of over 1 MiB in all.

## What we decided against

| Design | Why not |
|---|---|
| Always replay a recipe's transcript | A recipe may count the blocks, and may hold tables of any size. |
| Keep copies of the files that a recipe opens | HDF5 opens files in C. It would also miss the clock and random numbers. |
| Fail whatever has changed | An edit for the next batch job would silence the running alert. |
| Note when a recipe looks at the blocks | We wrote this, and then found no attribute to watch. A recipe learns of them from the `shape` of what a `map_blocks` gives. So we compare its definitions on the old and the new blocks. |
| Give a dict's executors the client's texts always | The manual lets workers have their own copy on `PYTHONPATH`, with its data files beside it. |

## What remains

These come from reading.

- A recipe that raises cannot be compared. If it uses `map` or `map_blocks(chunks=)`, its transcript may hold a count of the old blocks, so the job is still refused for that leg. So it is above 1 MiB. Its states wait.
- A dict does not notice an edit of a separate copy on the workers' `PYTHONPATH`. Nor does it in its first leg, if an executor starts after the edit.
- Unseeded random numbers that a recipe draws inside a `map` function are drawn again in each leg.

## Cost

A recipe's first compile in each run copies each call's arguments, and digests the tasks of each `map` and `scan`. Every worker keeps up to 1 MiB more for each recipe, and its modules' texts.
A recipe whose inputs have changed, or cannot be observed, runs once or twice more in each leg. No stored format changes. We measured no times.
