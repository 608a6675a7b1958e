# 8023: A cancel of the old job before its replacement has started leaves steps out

State: open. Harm: promise. Found by [a tester of the rules](../testers/last-checks-of-the-rules.md), a model.

## How it showed

The old job was cancelled right after its replacement's submit. Two steps went unanalysed although `wait_for_analysis` was true. The average named the gap.

## Cause

The steps had been promised for the old job, and a cancel takes no offer back ([116](116-accepted-after-cancel.md)). The replacement is offered nothing until it is compiled. This is from reading.

## Fix

None was tried. A replacement ends the old job by itself, so the cancel is never needed.

## Test

`test_a_cancel_of_the_old_job_before_its_replacement_starts_costs_no_step` in `tests/cluster/campaign/test_between_runs.py` is an expected failure.
