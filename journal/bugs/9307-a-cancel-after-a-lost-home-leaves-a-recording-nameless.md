# 9307: A cancel after a home's loss leaves a recording nameless

State: fixed. Harm: hole. Found by the tester of the fixes to pools and alerts, a model.

## How it showed

The test of 8503 failed once on busy cores: `open_results` said that the directory had no member.

## Cause

The home was killed before it had written the member's name and parameters. The next home wrote those only for jobs that were still wanted, and this one had been cancelled. The failed run's folder was gone, so this is from reading. The new test makes that state, and gave the same empty list.

## Fix

A home describes the member to every job that it has yet to finish with.

## Test

`test_a_cancelled_job_gets_the_parameters_that_a_lost_home_had_yet_to_record` in `tests/cluster/pool/test_troubles.py`.

## Cost

None.
