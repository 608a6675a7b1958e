# 7480: A lower job turns a higher one's sums into elements, and costs it steps

State: fixed. Harm: promise. Found by the tester of the promises, a model.

## How it showed

A rank puts 8 MiB four times a second, on links of 50 Mbit/s. A job of priority 1 reads a sum that the rank makes, which is 512 bytes a step. Then a job of priority 0 reads the elements. The higher job skipped 73 of 120 steps, and none without the lower job.

## Cause

A rank made a sum only where that replaced a copy in `put`, whatever the priority of the job that needed the copy. So the higher job got elements too, and waited for the slow link.

## Fix

Each priority's sums are judged with the higher priorities alone (`protocol/wire/pushdown.py`). [They are made after `put`](../sums-after-put.md), from the lower job's elements where the step has those. The copy for them takes no slot that the lower job could hold. The case now skips none of 120 steps.

## Test

`test_a_lower_job_leaves_a_higher_ones_sums_alone_and_the_elements_are_copied_once` in `tests/unit/protocol/test_sums.py`.

## Cost

The rank counts room for the copy beside the lower job's piece, so a given `buffer_bytes` holds half as many such steps.
