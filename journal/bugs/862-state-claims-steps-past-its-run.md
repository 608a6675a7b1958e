# 862: A state claims steps past its run's end

State: partly fixed. Harm: wrong. Found by the developer who fixed 302, with the campaign's load script.

## How it showed

A load run found no state at a run's end, just after a replacement. The state was there, but was listed as good up to a later step: 37, in a run that had ended at 5. A restart between the two would leave steps out and give no reason.

## Cause

A replacement begins after the steps that have been offered. If the run ends before that, its watermark still lies there, and was taken for the step up to which its state had not changed.

## Fix

A state's step is cut off at its run's end. That needs the run's end to be at hand, so it does not cover a replacement whose predecessor is still at work when the next run opens.

## Test

`test_a_replacement_that_the_run_never_reaches_claims_no_later_step` in `tests/cluster/campaign/test_batch_jobs.py`.

For what remains, `test_a_replacement_that_waits_beyond_its_runs_end_claims_no_later_step` in `tests/simulated/jobs/test_campaigns.py` is expected to fail.
There, a state that ends with step 3 claims to be good up to 7, and a restart at 5 says nothing of step 4.

## Cost

None that was measured.

## What did not work

Nothing else was tried.
