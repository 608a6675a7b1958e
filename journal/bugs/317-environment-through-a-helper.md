# 317: An environment variable that a small function reads is missed

State: fixed. Harm: wrong. Found by the operator's tester.

## How it showed

With `setting("GAIN")` in place of `os.environ["GAIN"]`, a change of the gain from 1 to 1000 went on from the old sum.

## Cause

A variable counted only if its name stood in the very function that named `environ`.

## Fix

The strings of all code and data that one call can reach are pooled (`campaign/outside.py`). If any of its functions names `environ` or `getenv`, each variable counts whose name is such a string, or several in a row.
This has a field of its own in the state's signature. A state of 0.5.0 lacks it and so resumes, and the definition's digest is as it was.

## Test

`test_what_a_function_reads_from_outside_counts` in `tests/unit/campaign/test_identity.py`.

## Cost

A name that is worked out in another way, such as by slicing a string, is still not seen. The manual says to read it in `analyses`.

## What did not work

Counting the whole environment would reset such a state in every batch job, for `SLURM_JOB_ID`. Watching what a function reads comes too late, since `apply` first runs after the state has been taken up.
