# 1141: A scheduler overwrites another cluster's contact file through a link

State: fixed. Harm: lost. Found by the tester of dismissal.

## How it showed

A scheduler was started with `current/contact.json`, where `current` was a symbolic link to a run's folder. While it ran, the link was pointed at the folder of a second cluster.
The two schedulers then wrote that cluster's file in turns. It was right in 26 and 41 of 70 reads.

The second scheduler was then stopped for 4 s. Its workers followed the file to the first, which dismissed them. Their recipe, its state and its results were gone, and the second scheduler refused to start again.
The case passes if the link stays as it was. 0.5.0 passed.

## Cause

The fix of [1085](1085-old-contact-file-wipes-workers.md) takes another cluster's file for a copy if it names another path (`await_successor` in `scheduler/succession.py`).
A scheduler resolves its own path once, but reads and writes through the link. So it takes the other cluster's real file for a copy.

## Fix

The scheduler watches and mends the real path that it first wrote. The case passes.

## Test

`test_a_scheduler_leaves_alone_the_file_of_the_cluster_that_its_link_now_leads_to` in `tests/cluster/test_succession.py`.

## Cost

None. Workers that were given the link still follow it once they have lost their scheduler.

## What did not work

The first form of the test waited a minute for nothing to happen. It now waits until the scheduler has mended its own file.
