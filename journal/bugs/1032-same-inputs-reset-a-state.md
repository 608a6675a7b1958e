# 1032: A state starts afresh though nothing that it reads has changed

State: fixed. Harm: lost. Found by the tester of the campaigns' fixes.

## How it showed

(a) A file of over 256 MiB was staged again with the same content. (b) With `os.environ[f"{prefix}_{name}"]`, the workers were started from another path.

## Cause

(a) The fix of bug 318 took a large file by its date. (b) The f-string's `_` is also a variable, which the shell sets to the program's path.

## Fix

(a) A large file counts by its size and by blocks that are spread over it. (b) `_` never counts.

## Test

`test_what_a_function_reads_from_outside_counts` and `test_a_large_file_counts_by_its_content_and_not_by_its_date` in `tests/unit/campaign/test_identity.py`.

## Cost

A change to a file of 512 MiB or more that keeps its size, and lies between two of those blocks, is not seen.

## What did not work

Reading all of such a file could take longer than a run waits for its recipe.
