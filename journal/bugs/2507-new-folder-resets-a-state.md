# 2507: A new working folder or `TMPDIR` resets a state in every batch job

State: fixed. Harm: lost. Found by [the tester of physicists' recipes](../physicists-recipes.md).

## How it showed

Each batch job ran in a folder of its own, with equal inputs. A state started afresh if its function held `__file__`, `Path.cwd()` or any dataset that xarray had loaded, or if it asked for `TMPDIR`.

## Cause

The digest had the absolute path. Under `tailrace submit ../edge.py` that was `run1/../edge.py`, though the file had not moved.

## Fix

`__file__` has no `..` in it. A digest leaves out the temporary folder, and the folder of a dataset's file. `TMPDIR` itself is not compared.
The first fix let every path move with the working folder, which gave the wrong answers of [2624](2624-use-of-the-working-folders-name.md). So a function that holds `Path.cwd()` still resets its state, on purpose.

## Test

`test_each_batch_job_may_have_its_own_folders` in `tests/cluster/campaign/test_observed_reads.py`.

## What did not work

On paper, it was simplest to say that `TMPDIR` and `SLURM_JOB_ID` are no inputs. But a projection that is seeded with the job's number would then be mixed into the old state. So that number still counts.
