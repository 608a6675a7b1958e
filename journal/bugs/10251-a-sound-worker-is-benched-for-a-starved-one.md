# 10251: A sound worker is benched in favour of a starved one

State: fixed. Harm: stops. Found by running the story of [7461](7461-a-starved-machine-is-excused-as-it-returns.md) on real processes after its fix.

## How it showed

Two of four workers shared a core with 60 busy processes. A sound worker missed one of them, and was itself benched: the starved one "goes on for its link".
That one then held the only copies, so the cluster waited for it. The latest alert took 37 s, against 5 s in a run that benched the starved workers.

## Cause

The scheduler took the silence for a cut, and weighed its two ends as it does for any cut. Nothing in that asked which of them was late.
Round trips even favour the starved end, which times them in its own slow ticks.

## Fix

Of two ends that are equal in their sides, their copies and their work, the one goes on that is not much later than the other workers. That is the measure by which excuses are refused.

## Test

`test_of_two_workers_that_miss_each_other_the_one_that_is_late_is_benched` in `tests/simulated/recovery/test_pulses.py`.

## Cost

None is known.
