# 8023: A cancel of the old job before its replacement has started leaves steps out

State: open. Harm: promise. Found by [a tester of the rules](../testers/last-checks-of-the-rules.md), a model.

## How it showed

The old job was cancelled right after its replacement's submit. Two steps went unanalysed although `wait_for_analysis` was true. The average named the gap.

## Cause

The steps had been promised for the old job, and a cancel takes no offer back ([116](116-accepted-after-cancel.md)). The replacement is offered nothing until it is compiled. This is from reading.

## Fix

None was built. This is [116](116-accepted-after-cancel.md) again, and has the same two ways out. Taking the offers back is the recall that 116 tells of, which lost verdicts.
Letting the old job finish the steps that were promised to it would make `cancel` mean "later", and those steps may never be put. A job is also cancelled because it hangs, or spoils its state.
A replacement ends the old job by itself, so the cancel is never needed.

## Test

`test_a_cancel_of_the_old_job_before_its_replacement_starts_costs_no_step` in `tests/cluster/campaign/test_between_runs.py` is an expected failure.
