# 5751: A touch, a chmod or a hard link of a module's table fails every later leg

State: fixed. Harm: lost. Found by the tester `borders`, a model.

## How it showed

X3, B1, U1. A module of `import_on_workers` has `with open(path) as file: GAIN = json.load(file)`. The file is touched, and keeps its bytes. After the next redistribution, and in all later legs, the accepted steps of a dict and of a recipe are `failed`, with "whose import reads the file ..., which has changed". The entry of 5564 says that a plain table goes on after a `touch`.
A `chmod` does the same, and so does a new hard link, as a backup makes. Neither writes the file, which is the condition in simulations.md.
It showed in 3 of 3 runs, one for each act, and in a survey. The control passes. This is a regression from the fix of 5564: the case passes on f548b603 and on b4ebbfcf.
In the survey, a dict also failed with nobody's act at all. Its module has a lock, and at each import writes its table under another name, renames it and reads it.

## Cause

The closed `file` stays among the module's variables, so `_digest_of_variables` (campaign/imports/import_inputs.py) is empty for any module that reads in this usual way. `_changed_at_ns` goes by `st_ctime_ns`, which a mode or a link moves too.

## Fix

Each variable now has a digest of its own, and file objects and locks count as equal. A variable that cannot be compared counts only if the file was written or replaced, which a mode or a link does not do. A file that the import itself writes does not count.
A `touch` still failed a module with a factorisation or the like, until the fix of 5835.

## Test

`test_no_leg_takes_up_a_file_that_has_changed_since_a_modules_import` in `tests/cluster/client/test_rebuilt_jobs.py` now has a closed file, and a `chmod` in its first leg.
