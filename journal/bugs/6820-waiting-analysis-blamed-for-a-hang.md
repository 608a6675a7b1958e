# 6820: An analysis that waited for workers is blamed for a hang

State: fixed. Harm: promise. Found by the seeded faults, in seed 1700011 for particles.

## How it showed

A partition of 46 s silenced both holders of an analysis' data, so the analysis was suspended, as the guarantees allow. Its skips up to step 484 said
"suspended: it was waiting for workers". Step 485 said that "one of its tasks has gone on for so long", which was false.

The checker excuses a suspension only if all of its reasons name the wait. So it reported all 432 findings about those skips, and the first looked like a loss. Nothing was lost.

## Cause

An analysis stays suspended from the workers' return until its next commit. `leases.renew` kept the reason of the wait for the steps that were promised by then.
`Reasons._why` did not, so a step that the ranks passed in between got the reason of a hang. Both files were the same at `1336f1c7`, where the seed had other draws.

## Fix

Both now ask `why_suspended`, which keeps the reason of the wait unless a task of the analysis is stuck, or it waits for its recorder or reader. The checker is unchanged.

## Test

`test_a_pipeline_that_waited_for_workers_is_blamed_after_their_return_only_if_it_hangs` in `tests/unit/scheduler/test_admission.py`, and the seed.

## Cost

None. The cause is read from the latest skip, so an analysis that missed no step between its suspension and the workers' return may still get the reason of a hang. No seed is known to show that.
