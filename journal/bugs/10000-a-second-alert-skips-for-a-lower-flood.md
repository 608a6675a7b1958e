# 10000: A second alert skips nearly every step because of a lower job

State: fixed. Harm: untold. Found by the tester of the record, a model.

## How it showed

Six ranks put 2.8 MB every 0.15 s to four workers on links of 40 Mbit/s, and a job of priority 1 read it all. Of two alerts at priorities 3 and 2, the second skipped 90 to 115 of about 120 steps. So it did in 0.8.0.

## Cause

The offers of every priority but the first gave way: a rank withholds its vote for those while earlier steps are still on their way. It counted the flood's steps too. A second priority that reads a few elements fared the same.

## Fix

A priority that is sent only summaries no longer gives way. One that does give way can still have a small buffer, up to half of the room for those. The tester's case then skipped none of 119 steps.

## Test

`test_the_second_priority_skips_no_step` in `tests/simulated/jobs/test_floods.py`.

## Cost

The top priority is sure of only half of the small room while a small job below it cannot keep up.
