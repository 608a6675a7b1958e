# 6761: Executors that compile pass the planned limit

State: open. Harm: promise. Found by the engine tester.

## How it showed

This is the story of [4417](4417-many-analyses-pass-the-planned-limit.md), with 60 small analyses that need a kernel and one long lag. Once their engines were killed and they went on apart,
the workers stayed at 1,857 MB on the planned 1,710, while the status said 1,691.

## Cause

LLVM makes an executor copy more of the fork server's pages, which no cheap counter shows. An executor's private memory rose from 11.2 to 16.2 MiB, and only 1.5 MiB of that rise counted as growth.
An engine hides this, since it is one process. Analyses that run apart, or call an analyst's code, each pay it.

## Fix

None is in. With `EXECUTOR_COPIED_BYTES` at 8 MiB in place of 4, the story took 1,825 MB of a planned 1,980. The simulator's tests did not finish with that in the time left.

## Test

`test_many_small_analyses_leave_room_for_their_executors_and_a_stand_in` has the new measurement as an expected failure.

## Cost

With that fix, `plan` would name about 4.4 MB more for each analysis. A cluster at exactly an earlier plan's limit may refuse the job, and then names the limit that it needs.

## What did not work

Compiling one kernel in the fork server saved only 1.7 MiB in each executor.

[A patch](../copied-bytes.patch) counts those bytes. It is not applied, since it raises every plan, and the simulator has not been run with it.
