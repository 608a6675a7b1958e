# 4408: Lower job gets the top one killed

State: open. Harm: lost. Found by the tester `stress`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

No fault. On 1 GB workers a priority-1 check that takes 240 MB of workspace (within the manual's 30%) runs well, until a priority -1 job with a long lag is taken on. From then on every accepted step of the TOP job is `failed`, "ran out of memory at 235 MiB" (7 of 7). reference.md says that the lowest priority's steps fail. The lower job's reservation shrinks the executors' share to 15% without regard to the peaks already measured (scheduler/placement/memory_plan.py:86-88), and the killer can take only executors, so it takes the highest (worker/process.py:467-476, worker/execution/memory_shares.py:17).

## Fix

None has landed.

## Test

`tests/known/cases/stress/lower_job_gets_the_top_one_killed.py`, as an expected failure.
