# 1134: The checker reads the second half of a line as a whole one

State: fixed. Harm: promise. Found by a full run of the checks.

## How it showed

`test_each_worker_in_turn_suffers` failed once with "JSON is malformed", while it polled the log of a live reader. Afterwards every line of that log was valid. The same code is in 0.5.0.

## Cause

The checker passed over a line that was still being written, and read on. If the writer had finished by then, the rest of that line came as the next one.

## Fix

It stops at the first unfinished line. The fault test's limits, timing and workload are unchanged.

## Test

`test_a_line_that_is_finished_between_two_reads_is_left_for_the_next_time` in `tests/unit/test_checker.py`. Without the fix it fails with the same error.

## Cost

None.

## What did not work

Nothing was tried in vain.
