# 862: A state claims steps past its run's end

State: fixed. Harm: wrong. Found by the developer who fixed 302, with the campaign's load script.

## How it showed

A load run found no state at a run's end, just after a replacement. The state was there, but was listed as good up to a later step: 37, in a run that had ended at 5. A restart between the two would leave steps out and give no reason.

## Cause

A replacement begins after the steps that have been offered. If the run ends before that, its watermark still lies there, and was taken for the step up to which its state had not changed.

## Fix

A state's step is cut off at its run's end. Once the next run has opened, that end comes from the campaign's history, which notes it in the same turn in which the run ends.

## Test

`test_a_replacement_that_the_run_never_reaches_claims_no_later_step` in `tests/cluster/campaign/test_batch_jobs.py`.

`test_a_replacement_that_waits_beyond_its_runs_end_claims_no_later_step` in `tests/simulated/jobs/test_campaigns.py` has the next run open first.

## Cost

None that was measured.

## What did not work

The first fix looked only at the present run's end. A replacement whose predecessor was still at work when the next run opened then claimed step 7 for a run that had ended at 4.
