# 407: Each job's copy of a static array is outside the plan

State: fixed. Harm: stops. Found by the record tester.

## How it showed

Ten jobs read one static mesh of 48 MB. All were admitted, and workers with a limit of 400 MB took 651.

## Cause

Each job has its own copy of the static arrays that it reads, on two workers. The plan counted static reads as a part of each step, with every element once for all jobs together.

## Fix

Static reads are no longer a part of a step. They are charged to each job, like its state, and while it drains too (`Demand.static`). The case now admits four jobs, and takes 317 MB.

## Test

`test_each_job_is_charged_for_its_own_copy_of_a_static_array` in `tests/unit/scheduler/test_budget.py`.

## Cost

Many jobs on one large mesh may be refused, with the figures. The analyses of one job share a copy. A lone job has more room for steps than before.

## What did not work

One copy for all jobs was not built. A static piece is cut to its job's reads, and lives as long as that job, so sharing would need tiles and leases of its own.
