# 315: A rerun of `submit --keep` ignores an edited helper

State: fixed. Harm: wrong. Found by the operator's tester.

## How it showed

On a standing cluster, the same command was run again after a helper beside the recipe had been edited. It said that it was recording, and recorded the old code's values.

## Cause

A rerun goes on with the running job if its recipe is the same, and that was judged by the recipe's own file.

## Fix

The digest also covers every module of the analyst's own that the file imports, at any depth and inside functions too. The command then refuses, and names `--replace`, as it does for the file itself.

## Test

`test_a_neighbour_in_a_subfolder_is_sent_and_an_edit_of_it_is_no_rerun` in `tests/cluster/campaign/test_own_code.py`.

## Cost

The command parses those modules once.

## What did not work

A digest of the recipe's values would also see a data file that it loads at its top. But a value such as `time.time()` would then refuse the recorder that Slurm restarts on another node, and lose rows. So only texts count.
