# 7481: A window or a spectrum never fills on a link that is too slow

State: partly fixed. Harm: promise. Found by the tester of the promises, a model, in the same record as [7480](7480-lower-job-turns-sums-into-elements.md).

## How it showed

A rank puts 8 MiB four times a second, on links of 50 Mbit/s, and a job has a window of four steps. After the first skip, the job got single steps with four or five skips between them, and never another value.
The reference says that a priority with a window skips in stretches under overload, so that the window can fill. `spectrum(length=4)` fares the same. The window does so in 0.7.0 too.

## Cause

`_find_room` in `scheduler/flow/offering.py` waits until the priority's own backlog has room for a stretch. Here the ranks' buffers and links are what runs out, and each step is refused by itself.

The offers were out long before the ranks declined them, so the scheduler never saw a broken row. A rank voted for whichever step was next when one slot came free.

## Fix

A row of offers is not extended past a step that the pipeline lacks, for whatever reason, until its older steps leave the ranks' slots room for a stretch.
In the simulator, a window of 8 on 8 slots then gave two values in each 50 steps on links five times too slow, and 14 in each 35 on links 1.5 times too slow. It gave none before. The tester's case gave 5 values.

A stretch cannot be longer than what the rank's buffers and the link take in a row. A window of 8 on 4 slots and links five times too slow still never fills, and needs a larger `buffer_bytes`. The reference now says so, and that part stays open.

## Test

`test_a_window_fills_again_and_again_on_links_that_are_too_slow_for_it` in `tests/simulated/jobs/test_floods.py`. Its case of 4 slots on links five times too slow is an expected failure.

## Cost

After a skip, an analysis whose window is longer than a rank's slots finishes its backlog before it gets further steps. Its equals skip with it.
