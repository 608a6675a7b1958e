# 6026: Redistributions grow slower with many recorded analyses

State: partly fixed. Harm: promise. Found by a model that tested 0.7.0.

## How it showed

With 25 recorded analyses the pause grew from 2.6 to 5.8 s over 26 legs, on a busy machine. The recorder's and the dashboard's memory grew too.

## Cause

Each of the 32 legs whose programs are kept made the placement, the progress reports and the recorder's checks dearer. Each analysis' state also had a process of its own on each worker, in each leg.

## Fix

See [old legs](../serving-and-proposed.md#old-legs). With 25 recorded analyses the pause is about 0.9 s on four busy cores, where it was 1.8 s.

**Still open:** it rises to 1.2 s over the first 32 legs. [A profile](../types-in-place-of-texts.md#old-legs-again) shows where the rise lies. Its cure takes ended programs out of the placement, which is a redesign.

The recorder gains about 11 kB a leg with one analysis. We ran one under `tracemalloc`, and compared legs 81 and 121. Python's objects grew by 0.8 kB a leg in one run, and by 4 kB in another, of which we have only the total.
In the first, the largest items were each leg's entries in the manifest and in the index of steps, which the rows need. The recorder held 33 programs, as the cluster does, so none leaks. The rest of the 11 kB was not traced, and the dashboard's memory was not measured again.

## Test

`test_a_worker_resumes_the_small_states_of_built_in_analyses_in_one_process` in `tests/simulated/jobs/test_records.py`, and that of [5301](5301-some-records-grow-with-each-leg.md).
The likely cause of the pause's rise has `test_the_stores_decode_no_more_pipelines_in_a_later_leg_than_in_an_early_one` in `tests/simulated/jobs/test_old_legs.py`, as an expected failure. The growth of memory has none.
