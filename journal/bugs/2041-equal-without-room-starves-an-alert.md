# 2041: A new job with no room for a step starves an alert of its priority

State: fixed. Harm: promise. Found while fixing [1744](1744-equal-newcomer-starves-an-alert.md).

## Since [the ledger](../ledger.md)

A job starts only once its reservation is free, so until then it shares no verdict. If the holder turns out to hang, the job is refused. The test passes.

The sections below tell how things stood before that.

## How it showed

In the simulator, a job of priority 0 hung on workers with room for 2.5 steps. Three seconds later an alert came at priority 1, and then a sum of the whole field at that priority. Both skipped 148 of about 150 steps.
With a lag or a state in the new job, it also showed with room for 5, 8 and 14 steps.

## Cause

The hung job's steps were admitted before the new job came, and leave it no room. Jobs of one priority share their verdicts, so the alert is refused with it.
Once the hang is known, after 20 s, `submit` refuses such a job.

## Fix

None keeps all the guarantees. The hung job's accepted steps must stay, so the new job gets none. If the alert skips too, a lower job holds it back. If it does not, two jobs of one priority get different verdicts.
Cancel the hung job, or give the alert a priority of its own above the others.

## Test

`test_an_equal_job_that_has_no_room_for_its_steps_costs_an_alert_none` in `tests/simulated/jobs/test_static_arrays.py` is expected to fail.

## What did not work

Neither of these was built.

- Letting the alert go on alone, as in 1744, would widen the exception to guarantee 3 from new jobs to any job.
- `submit` could wait until the lower job has either committed a step or is known to hang, and refuse in the second case. That misses a hang on the very next step, and would refuse a recipe for a whole run.
