# 318: States are mixed after a change to a file, an installed helper or the blocks

State: fixed. Harm: wrong. Found by the work on identities, whose manual admitted it; the operator's tester wrote the cases.

## How it showed

A sum went on as `ok` after (a) a file that its function opens had changed, (b) an installed helper had been edited and installed again, or (c) a state with a value for each block met other blocks of the same number.

## Cause

None of the three was in the state's signature.

## Fix

For (a), reads are now observed ([the one rule](../observed-reads.md)), so it does not matter how a path is worked out, or which library opens it. (b) and (c) keep the fixes below.

## The partial fix of 0.6.0

This section and the cost below describe that release.

(a) If a call's functions read files, each file that its [pooled strings](317-environment-through-a-helper.md) name, alone or as folder and name, counts by its content.
(b) The signature has the version and a digest of each installed package of up to 100 files that is used. Another text under the same version is a change, and a new version is not, as promised.
(c) It has a digest of the blocks. When those differ, the recipe is also run for a single block. A state whose shape then changes depends on the blocks.

For (a), the folder of `__file__`, one folder below a named one, and what a pattern of `glob` finds count too.
In code that also writes files, a name counts if it stands in a call that only reads, and nowhere else.

What remains of (a): a path that is worked out from a number or a folder's listing. In code that also writes, so does a path that goes through a local variable or an object.
Only running the function tells which of those files it reads. Counting all candidates fails the other way: `f"table_{n}.npy"` and `f"step_{n}.npy"` are the same code, and the second names more files in every batch job.

## Test

`tests/cluster/campaign/test_observed_reads.py` and `tests/unit/executor/test_reads.py`. For (b) and (c), `test_an_installed_helper_counts_by_its_text_until_its_version_changes` and `test_a_state_with_a_value_for_each_block_does_not_serve_other_blocks` in `tests/unit/campaign/test_identity.py`.

## Cost

A recipe's function runs twice more in a run whose blocks differ from an earlier state's. Up to 512 MiB of each file are read for each compilation.

## What did not work

Counting every named file would reset the state of any function that appends to a log, in each batch job, and strings do not say which file is read and which is written.
Counting a folder that a loop goes through, and f-strings of outer variables, was landed and undone for [1781](1781-listed-logs-reset-a-state.md).
Counting all files of a named folder would take in the simulation's output and the logs. Having the executors report what they open would be exact, but needs a new part of every saved state, and was not tried.
For (b), `direct_url.json` does not tell one's own package from a library, since Spack builds everything that way. For (c), looking for chunks of equal size takes `x[:, ::7]` on two blocks for a value for each block.
