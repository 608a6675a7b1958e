# 5037: Workers that start in a copy of the folder before its scheduler serve the original cluster for good (rest of 4501)

State: fixed. Harm: promise. Found by the tester `core`, a model.

## How it showed

A living cluster's folder was copied. In the copy two workers were started, and then a scheduler. The workers joined the original cluster, and still served it 15 s after the copy's scheduler had started. That one had no worker. That is against C1 (any order) and operations.md (a copy "begins an empty cluster of its own"). By the code, ranks and `submit` go the same way, and the end of the trial's allocation is then a loss of several machines for the original. It showed in 2 of 2 runs. The control, which starts the scheduler first, passes.

## Cause

Only a scheduler checks `is_copy` (scheduler/leadership/succession.py). A worker believes the copied file, and later ignores the new one, since that `is_unrelated_to` the contact that it dialled (net/shell.py, `follow_contact`).

## Fix

A contact file that was copied with its log leads nowhere until a scheduler has started in the copy. The check is in `net/locator.py`, through which workers, ranks, clients and commands all read the file, and each says why it waits.
The first fix had it in the worker alone, so ranks and analysts still reached the original.

## Test

`test_workers_in_a_copy_of_the_folder_wait_for_its_own_scheduler` and `test_ranks_and_analysts_in_a_copy_of_the_folder_leave_the_original_alone` in `tests/cluster/test_succession.py`.

## Cost

A cluster can no longer be reached through a copy of its whole folder on a machine that sees the original. A copy of the contact file alone still serves.
A process that was given another path than the scheduler's own reads one more file, and looks at two folders.
