# 7480: A lower job turns a higher one's sums into elements, and costs it steps

State: open. Harm: promise. Found by the tester of the promises, a model, with `tests.promises.mixed.combined --mbit 100 --leg-steps 0 --strikes 3 --seed 3`.

## How it showed

A rank puts 8 MiB four times a second, on links of 50 Mbit/s. A job of priority 1 reads a sum that the rank makes, which is 512 bytes a step. Then a job of priority 0 reads the elements.
The higher job skipped 73 of 120 steps, and none without the lower job. That breaks promise 6. It is no regression: in 0.7.0 no rank made sums, and such a job skipped most steps from the start.

## Cause

This comes from reading `protocol/wire/sum_costs.py`, and from the receipts' `nbytes`. A rank makes a sum only where that replaces a copy, whatever the priority of the job that needs the copy.
So on each step that is offered to the lower job, the higher one needs the elements too, and then waits for the slow link.

## Options

None was built. A rank could make the sums of a higher priority beside the copy for a lower one. Its `put` would then cost more than a bare copy, [which the rule forbids](../sums-within-the-copy.md).
The scheduler could instead withhold steps from the lower job until the link has shown that it carries them.

Cancel or thin the lower job. An alert on the field itself is not affected, since it needs only a summary.

## Test

`skips_on_a_slow_link.py sums` in `tests/known` is an expected failure. Its control passes.
