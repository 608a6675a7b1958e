# 1081: A worker of an ended cluster erases a living one

State: fixed. Harm: lost. Found by the tester of the schedulers' fixes.

## How it showed

Workers used `tcp://`. One was paused while its cluster ended, and woke after a new cluster on that port had a job and a run. All 31 accepted steps were lost, and the old job was back. 0.5.0 passed.

## Cause

Since the fix of [110](110-slow-clock-scheduler.md), every cluster begins at term 1. Epochs of different clusters were still compared, and no message named a cluster.

## Fix

This design also serves 1082, 1085, 1086 and 1087. **A worker drops its store only when a scheduler dismisses it, never on reading a file.**

A placement names the cluster in which it began. `Register` carries that id, and the one in the worker's contact file. A scheduler answers a worker of another cluster in one of three ways:

- If the worker's file does not name this scheduler's cluster, the worker waits, and keeps what it has.
- It is dismissed if this cluster has had a job. So it is if it follows the file, and the scheduler found none at its start.
- Otherwise it is taken on, with its jobs.

A restarted scheduler may hear the old worker first. So jobs of the cluster in its own file outrank any others, whatever the epochs.

## Test

`test_a_worker_of_another_cluster_is_dismissed_once_this_one_has_had_a_job` and the two tests after it, in `tests/unit/scheduler/test_succession.py`. The case passes, with a right sum for all 124 accepted steps.

## Cost

Three more fields and one more message on the wire. A scheduler that restarts without any contact file has no id to go by. If workers of two clusters reach it together, the epochs or the order of their arrival decide.

## What did not work

- The id in the handshake was not built. Workers that were given `tcp://` cannot know it, and must still bring their jobs to a restarted scheduler.
- Ordering clusters by the time of their first job was not built, since it brings the clocks back.
