# 4220: Edit does not reset a state

State: fixed. Harm: wrong. Found by the tester `operator`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

A sum mixes two definitions, `ok`, since 0, with no `reason`, (a) after the edit `PROBE = [1, 2]` to `PROBE = (1, 2)`, which turns two rows into one cell (lists and tuples share a digest, campaign/identity/digests.py:149), and (b) after a `local.py` appears that a step had looked for with `os.path.exists` (every `.py` path is dropped, executor/reads/subjects.py:94; a relative of 2625). 730 and 10045 for fresh sums of 10 and 10000. 0.6.0 has it too.

## Fix

(a) In the variables and arguments of an analyst's function, a list now has another digest than a tuple. Elsewhere, as in `axis=`, they stay alike. States of format 4 are known by their own way of digesting (see [5067](5067-upgrade-loses-a-state-behind-import-module.md)), so such an edit is missed only if it is made together with the upgrade.

(b) A Python file's presence counts if the analyst's own code has asked about it. Python has no audit event for `stat`, so `os.stat`, `os.lstat` and `os.access` get a replacement that looks at its caller.

## Test

`test_a_list_is_no_tuple_in_a_function_but_is_one_as_an_axis`, `test_a_state_starts_afresh_if_a_tuple_becomes_a_list`, and the lines with `local.py` in `tests/unit/executor/test_reads.py`.

## Cost

Each `os.stat` of an observed process passes through two Python calls.

## What did not work

Counting every `.py` path would count what imports and tracebacks look for, so a moved recipe would reset its states. I did not try it.
