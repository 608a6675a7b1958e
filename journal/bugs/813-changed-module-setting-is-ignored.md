# 813: A variable that was set in the analyst's own module is ignored

State: fixed. Harm: wrong. Found by the clients' tester.

## How it showed

After `settings.LEVEL = 5`, a function that read it counted 2 in `evaluate`, and 6 on the cluster.

## Cause

An importable module is pickled by name, and the workers import its file afresh.

## Fix

It ended with [one copy for each call](../one-copy-for-each-call.md). Every variable that a function names is copied, so nothing has to be told from a memo. A change inside an installed package still does not travel. That is cloudpickle's behaviour, and the manual says so.

## Test

`tests/unit/executor/copies/test_modules.py`.

## What 0.6.0 did

The rest of this entry describes that release, whose mechanism is gone.

The workers still import the module, and a call takes along just the variables that the analyst has changed.

1. `graph/rules/own_code/reach.py` finds the variables that a call can read: those of modules, classes and functions, also through an import inside a function, and through the objects that an earlier call hands it.
2. `graph/rules/own_code/settings.py` compares each with what a fresh import gives. For a constant such as `GAIN = 5.0` the text tells that. Otherwise another process on the analyst's machine imports the module, and reports fingerprints. An unchanged module adds nothing to the job.
3. `executor/scopes.py` sets those variables while the call runs, so two calls of one analysis can have two values.

`evaluate` needs no other process. It keeps each variable as it was, and uses that copy if the variable has changed by the time of the run.
In an installed package of up to 100 files, the public constants count, such as a number or a text. They enter a recipe's digest too.

Four kinds of variable are left to the workers, so a change to one is still missed:

| Variable | Why |
|---|---|
| One that the function itself can have given its present value. | `if N is None: N = len(x)` leaves the same trace as an analyst's `N = 8`. And a flag must not arrive, since the worker would skip its own set-up. Where the function stores only other constants, or writes other elements of an array, the change does arrive ([1454](1454-trial-call-still-resets-a-state.md)). |
| One that differs between two imports. | An analyst's value cannot be told from a third import's. Sending it would give every executor the same unseeded generator, or the analyst's temporary folder. |
| One that cannot be pickled. | A pool or a library's handle changes as it is used. Its changed parts are sent if they can be, except a library's private ones. If the file gave it a literal, the job is refused. |
| One in a library, or any but a constant in an installed package. | Nothing tells the analyst's settings from the package's own state. |

The first two cannot be told from the values alone. Take `SEED = time.time_ns()`. One analyst leaves it, and wants each executor to have its own. Another sets it to the number that an earlier run printed.
Both processes hold a number that no import repeats, and a refusal would stop the first, whose program was right in 0.5.0. Only watching every assignment from the import on would tell them apart, and that may come before Tailrace's own.

A value that an import takes from the environment is each worker's own too, as a scratch folder must be.

A function's new `__defaults__` or `__kwdefaults__` arrive if they differ from the constants in its text (`tests/unit/graph/test_missed_settings.py`). A plain value in place of a computed default is still missed, since seeing that would cost most helpers a second process.
So is a bare `object()` that the analyst puts in another's place. All such objects have one fingerprint, and no fix was tried.

## Cost

A module with more than constants is imported once more on the analyst's machine, and twice if something has changed. Its import's side effects happen there too, as they do in each executor.
Each call reads the variables that it can reach. `evaluate` keeps a copy of each, up to 16 MiB, and sees the latest value of a larger one.

## What did not work

The first fix compared variables with the literals in the file, and refused the job. It missed every computed value, and refused memos (bugs 1005 and 1126).
Sending whole modules caused bugs 1029 and 1181 to 1183.

Following a function into installed packages, and comparing their dicts too, reached 2,520 functions behind `zarr` and took `fsspec`'s registry of codecs for a setting.
Taking all that a class' methods write for memos hid a setting that `__post_init__` converts, or that a method loads for the constructor.

Three designs were rejected on paper. Sending every variable that a function reads breaks a sentinel such as `MISSING = object()`, and sends large tables.
Comparing on the worker takes a host's name for a setting, and a table's last bits on another processor too. Running the module a second time in the analyst's own process repeats its registrations there.
