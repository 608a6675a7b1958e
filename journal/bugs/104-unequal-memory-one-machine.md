# 104: Unequal memory keeps both copies on one machine

State: fixed. Harm: lost. Found by the core tester.

## How it showed

Two machines had two workers each, with 600 MB on one machine and 540 MB on the other. The status was `healthy`. When the roomier machine crashed,
the running sum and its results were gone.

## Cause

A standby's memory limits its primary's backlog, so only workers with a full memory weight, or the two roomiest, could stand by.
Where all of those shared a machine, the rule that a standby is on another machine had nobody to choose, and gave way silently.

## Fix

Two machines outrank memory weights (`scheduler/placement/assignment.py`). If the able workers share a machine, the roomiest workers elsewhere stand by too,
and the memory plan takes their limits into account as it does any other.

There is one exception. If the jobs by themselves could not run with that standby, not even one step at a time, the copies stay together, and the status is `degraded` and says why.
Such a machine could not carry on alone in any case. Without the exception, one tiny worker on a second machine would stop every job.

## Test

`test_second_copies_lie_on_another_machine_though_it_has_less_memory` and the test after it, in `tests/unit/scheduler/test_budget.py`.

## Cost

The backlog is as long as the smaller machine allows. A job that fitted only because both copies shared the larger machine may now be refused, with the figures.

## What did not work

At first the exception also counted the room of captures and of a draining job's steps. A seed of the simulator then put those very steps on one machine, just after the other
had held them all alone. Losing nothing comes before skipping nothing, so now the new run waits for the room.

A threshold on the memory weight cannot tell a small worker from a useless one. The weight allows for ranks coming whole, so in a run of one
rank a worker with a tenth less memory already has a weight of 0. That is why the exception asks the memory plan.
