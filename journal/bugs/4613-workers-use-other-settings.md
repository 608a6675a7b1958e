# 4613: Workers use other settings

State: open. Harm: wrong. Found by the tester `leads`, a model.

The check below is frozen: it is neither widened nor deleted, and the bug does not count as fixed. No rule can see all state inside a library, since compiled state cannot be inspected and a memo looks like a setting.
A study tried refusing memos too. That cured the expected failure, but refused ordinary use of Pillow and broke 12 tests. Deleting the check would turn its refusals into wrong answers. The way out is `import_on_workers`.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

After `lab.GAMMA = 1.4` on an installed package the result is `ok` 1.5 for 2.5. With `import`, a module of mine whose import configures a library gives 0.3333 for the script's 0.33. Installed modules travel by name, and copied ones are not run (executor/copies/ownership.py:46). The changelog admits both. 0.6.0 gets both right.

## Fix

A copy lists the plain values that its code reads in installed packages of up to 100 files, through their functions and classes (`executor/copies/installed/settings.py`).
A worker compares them with its own import as it loads the copy, and the job is refused with both ways out. Paths are left out, and so are the names that this code assigns.
The list travels beside the pickle, and the code that digests definitions is untouched.

A second fixer widened that. `installed_code.py` follows the code through imports inside functions, decorators, tables of functions, and the methods whose names it spells. Dicts, lists, sets, arrays, class attributes, objects' public attributes and replaced functions are compared part by part, to rounding.
A large package is followed for 100 functions. The difference itself is a fact. The code is read only to leave out what it changes itself, such as a memo that a trial call has filled (`writes.py`).

A library's option is no variable that code names. So `library_options.py` lists those of `decimal`, mpmath, JAX, Matplotlib and xarray. A copy takes along the changed ones of the libraries that it uses, and they hold while its call runs.
That gives Python's answer, whether the script or a helper's import has set them. A changed precision counts in a state's definition.

A third fixer added a private attribute with numbers, if a public method of a small package sets it to its argument. That is a setting and no cache. A tester found that setters with arithmetic, annotations or tuples are still missed.

Still open: other options and registries of large libraries, compiled code's own state, the environment, other private attributes, and a dict that the called code both reads as settings and writes to.

## Test

The tests of installed packages in `tests/unit/executor/copies/test_modules.py`. One of them had asserted the worker's stale value as right, and now demands the refusal.
`test_settings.py` beside it has the later forms, the memos, and a function that uses 18 real libraries. The tester's case passes in both forms. The dict that is also written to is an expected failure there. JAX and mpmath were tried once, outside the tests.

## Cost

A value that differs in each process, such as the time of the import, is refused too if the code reads it. `import_on_workers(package)` accepts the workers' values.

The first copy of the function with 18 libraries took 4.5 s, and the next 0.26 s (one run, on a busy machine).

The second fix caused 5463, 5465, 5466, 5467, 5469 and 5481, and left 5472. Their entries have the repairs. One part was taken back: an option no longer counts in the digests of earlier releases.

## What did not work

Private names gave needless refusals. Pillow keeps a counter in a private class attribute, Astropy's units cache a hash, and threadpoolctl makes a list from a set. A survey found the second: it followed all public functions of 35 packages, most of them after some use, and compared them in a new process. It found no other difference.

A dict that the code fills with `setdefault` looks the same whether a trial call has left a memo in it or the analyst a setting. Comparing it would refuse the memos, so that was not built.

Sending the values, and not comparing them, was rejected on paper. A flag such as `_initialized` would arrive without the objects that it stands for. Importing each helper beside its copy was rejected [before](../one-copy-for-each-call.md).

## Why no exact rule exists

Take a package with `OPTIONS = {}` and `def f(): return OPTIONS.setdefault("gamma", measure())`, where `measure` gives something of its own machine. In one script the analyst has set `OPTIONS["gamma"] = 1.4`. In another a trial call has left 1.4 there as a memo. At the submit the two processes are equal, byte for byte. The first needs 1.4 on the workers, and the second the workers' own value.
So a rule is wrong for one, or refuses both. Refusing both was tried above, and refused ordinary use of common libraries. A setting in compiled code cannot even be seen. The expected failure is `test_a_setting_in_a_dict_that_the_code_also_writes_to_is_followed_or_refused`.
