# What an import reads is pinned by its contents

## The problem

A module of `import_on_workers` is imported again by every new executor. Release 0.7.0 checked its files only at a redistribution, and only by signs. The client had not seen the import,
so it noted the files near the module, and digested the module's variables. A later leg weighed those against the files' dates.
That missed a rename (5833) and failed a job after a `chmod` (5835). After a crash nothing was checked: a sum went 1, 2, 102, 202 with no `reason` (6011).

## Options

| Option | Why, or why not |
|---|---|
| Import a second time in the client, observed | Not built. The submit would wait for it and repeat its side effects, and the client's files need not be the workers'. |
| Ship the files with the job, as Spark's `addFile` does | Not built. An edit would then cost no step, but HDF5 opens its files in C, and tables have any size. |
| Keep the hashes among a state's `reads`, as the study proposed | Not built. Only a recipe's analyses with state have those, and there a difference makes the file data instead of failing the step. |
| **Each executor observes its own imports, and the watermark keeps the first hashes** | Built. It is the same for dicts and recipes, with or without state, and for crashes, moves and legs. |

## How it works

`executor/reads/imports.py` observes the import of every module that is marked, or that is no library. It hooks Python's `_load_unlocked`, so an import inside a function counts too. A finder could not do that without replacing each module's loader.
The hashes travel with a step's values to the coordinator, which pins them or fails the step. The scheduler hands them to the next leg.
Executors are told the pins too. One that disagrees emits nothing, so no other state is made from its values. It ends itself once the file has the pinned contents again.

Dates are not pinned, nor is a file that the import writes. Workers differ in environment variables for good reasons, such as `SLURM_PROCID`, so those [only give a `reason`](bugs/8017-what-an-import-read-changes-silently.md).

## What went wrong on the way

At first an executor failed a step as soon as that began. But steps begin before they are put, so the step after the file's return failed too. The check now precedes what a step emits.

The hash is taken after the import, so a write during a long import would have pinned contents that nobody had read. An executor that finds such a date fails one step, and is replaced.

## What is left

- A real edit costs the steps until it is undone. That includes a key that the module never uses, and a file that it keeps open ([6343](bugs/6343-an-edit-shows-through-an-open-file.md)).
- The pins date from an analysis' first committed step. At first a leg could start without those of the one before: see [6340](bugs/6340-a-leg-starts-before-the-pins-of-the-last.md).
- If the edited file makes the import raise, the analysis cannot be loaded, as before. That heals too, but the steps that were promised meanwhile fail: six further ones, in one run.
- Each executor reads such a file through once to hash it, now also for dicts and for analyses without state.
