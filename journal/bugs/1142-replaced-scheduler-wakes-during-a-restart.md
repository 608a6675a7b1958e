# 1142: A replaced scheduler wakes during a restart, and empties the new cluster

State: fixed. Harm: lost. Found by the tester of dismissal.

This entry has the design for [1143](1143-paused-worker-brings-old-jobs-back.md) and [1144](1144-workers-with-an-address-keep-their-jobs.md) too.

## How it showed

A scheduler with a recipe was paused. The operator removed the contact file and started an empty cluster, which got a new recipe and a run.
The old scheduler woke while the new one was down for a restart. It wrote its own file again, and dismissed both workers.

The new recipe, its state and its results were gone. The old recipe was back, and the new scheduler refused to start again.
The case passes if the old scheduler stays paused. In 0.5.0 the workers did not leave the paused scheduler at all.

## Cause

Since the fix of [1085](1085-old-contact-file-wipes-workers.md), a scheduler took its file back from one of another cluster whose port refuses. It could not tell an old copy from a newer cluster that is between two schedulers.
Removing the file removed the only thing that was handed on, so nothing said which of two clusters came first.

## Fix

Each scheduler adds itself to a list in a hidden file beside the contact file, before it writes that (`scheduler/history.py`). **Only what the list proves is acted on.**

| The list says | Then |
|---|---|
| Another scheduler has started since this one. | This one exits, whether or not the other answers. |
| This one is the latest. | The contact file is an old copy, and is written again. |
| A worker's cluster had the file before it was removed, and only the present cluster has had it since. | The worker is dismissed. |
| Nothing, because the list was removed or replaced too. | The scheduler leaves the file alone, says so in its log, and gives way if the other answers. Workers are judged as in [1081](1081-old-worker-erases-living-cluster.md). |

## Test

`test_a_replaced_scheduler_that_wakes_during_a_restart_does_not_take_the_file_back` in `tests/cluster/test_succession.py`, which was expected to fail before. The two tests after it remove or restore the whole folder.
The case passes, and so do those of 1081, 1085, 1086 and 1087.

## Cost

A second small file, of at most 100 entries. If a backup of an earlier cluster replaces both files under a running scheduler, the workers leave it, with their data, until the operator restarts it. It used to mend the file itself.

## What did not work

These were thought through, and not built.

- Ordering clusters by the time of their start brings the clocks back. Even a file's time comes from the writer's clock on some parallel file systems.
- The new cluster could note in its contact file whose workers it has dismissed. It learns nothing if those were paused with their scheduler.
- Handing on only "this cluster began empty" mends 1143, but a restart on an old copy of the file would then dismiss every worker.
