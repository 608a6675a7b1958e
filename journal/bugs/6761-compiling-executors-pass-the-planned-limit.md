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

## It needs no fault of an engine

Seed 5 of `test_least_memory.py` has two jobs at their planned limit of 469 MB. A worker took 101 to 114% of that in five runs, where 0.7.0 took 89% in one. It is an expected failure now, for that figure alone.
LLVM's code takes 66 MiB once a kernel is compiled, which the processes of a machine share and no plan counts. The engine also held 86 to 107 MB, against 61 in 0.7.0's two executors, and that is not explained.

The larger `EXECUTOR_COPIED_BYTES` does not change that plan. [A patch](../copied-bytes.patch) also raises `BASE_BYTES` by 80 MiB. The seed was not run with that.
Of 787 tests about memory, 26 failed with it, and users' small limits would be refused too. So it is not applied. Compiling in one short-lived process, and keeping only the machine code, would avoid the memory instead.
