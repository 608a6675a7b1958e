# 5037: Workers that start in a copy of the folder before its scheduler serve the original cluster for good (rest of 4501)

State: partly fixed. Harm: promise. Found by the tester `core`, a model.

## How it showed

A living cluster's folder was copied. In the copy two workers were started, and then a scheduler. The workers joined the original cluster, and still served it 15 s after the copy's scheduler had started. That one had no worker. That is against C1 (any order) and operations.md (a copy "begins an empty cluster of its own"). By the code, ranks and `submit` go the same way, and the end of the trial's allocation is then a loss of several machines for the original. It showed in 2 of 2 runs. The control, which starts the scheduler first, passes.

## Cause

Only a scheduler checks `is_copy` (scheduler/leadership/succession.py). A worker believes the copied file, and later ignores the new one, since that `is_unrelated_to` the contact that it dialled (net/shell.py, `follow_contact`).

## Fix

A worker whose contact file was copied with its log waits until a scheduler has started in the copy, and says so.

Ranks and analysts that start in the copy before its scheduler still reach the original. The same check would have every rank look at two more folders, and was not tried there.

## Test

`test_workers_in_a_copy_of_the_folder_wait_for_its_own_scheduler` in `tests/cluster/test_succession.py`. What remains has no test, and the tester's case now passes.

## Cost

A worker can no longer be added through a copy of the whole folder on a machine that sees the original. A copy of the contact file alone still serves.
