# 5004: Stream dies at a short leg

State: fixed. Harm: stops. Found by the tester `core`, a model.

## How it showed

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

No fault, new in 2c6a98d7. A stream's loop dies in mid-run with `ClusterError: the cluster no longer retains this job or its run` when the ranks redistribute twice in quick succession beside an alert. The dead reader then holds the next `wait_for_analysis` for 30 s.

**How it shows.** Timing: 3 of 3, after 4, 15 and 28 redistributions in the case (four streams), and in 1 of 6 seeds of a fuzzer with 7 redistributions. It needs a leg, not waited for, that ends after the stream's job has been made and before it has started. The control always waits.

**Cause.** `Subscription.next_job` finds the new job in its copy of the placement, and fetches its outline (client/captures/subscription.py:105). `end_leg` has withdrawn the job meanwhile, and `fetch` raises (client/directory.py:128). Only `_Steps` allows for a withdrawn job.

Script: `5004_stream_dies_at_a_short_leg.py [control]`, with `core2_harness.py`. One pass does not prove a cure.

## Cause

A reader fetched a program's outline on the word of its own, older placement, and took a failure for final.

## Fix

It then looks at the chain again, which says that the leg was skipped or has another program.

## Test

`test_a_stream_passes_over_a_program_that_is_withdrawn_as_it_comes_to_it` in `tests/cluster/client/test_legs.py`. It plants the scheduler's answer, since the real moment is too short to meet at will.

## Cost

None.
