# 501: Many boxes stall `put`

State: fixed. Harm: stops. Found by the record tester.

## How it showed

The documented 10,000 probes cost `put` 0.5 s for 40 kB, and two masks cost it 35 s.

## Cause

The parts of a piece take turns, so that common elements come from memory once. For each turn the pass looked through all parts, which is quadratic.
Admission counted only bytes. Each part also carried 10 kB of room for a survey and for 64 axes, used or not.

## Fix

The parts are sorted by address, and take turns in batches of 16. Only a surveyed part has a survey.
The scheduler divides a piece as the rank will, for one rank of each kind, and refuses more than 200,000 boxes for each second of `put_timeout`.
Boxes and bytes have separate limits, so that a lower job's boxes do not use up the time for an alert's pass.

## Test

`test_the_work_is_linear_in_the_number_of_parts` in `tests/unit/bridge/test_copy.py` compares CPU times, and
`test_the_boxes_of_all_jobs_together_must_fit_in_the_put_timeout` in `tests/unit/scheduler/test_budget.py` has the refusal. In the case, 10,000 probes now take 0.02 to 0.03 s of CPU on a crowded machine.

## Cost

Parts in different batches do not share their reads of memory. A plain copy of 185 MB took 8 to 12 ms before and after, on a machine too busy to show a small difference.

## What did not work

Batches alone left 10,000 parts at 35 to 49 ms, where 2,500 took 3 ms. The test of scaling caught it: the rest was page faults in 100 MB of unused surveys.
Turning a second mask into a list of indices would need far fewer boxes. It was not built, since it changes expressions whose states earlier releases have saved.
