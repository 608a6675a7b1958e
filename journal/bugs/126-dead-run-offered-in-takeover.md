# 126: A dead run's arrays are given out during a takeover

State: fixed. Harm: stops. Found by the core tester.

## How it showed

A simulation died with the scheduler's machine, and both were started again. `client.array` gave the dead run's array, and the new job ended empty.

## Cause

With new ranks waiting, a run was withheld if the progress report showed ranks missing. During a takeover there is no report.

## Fix

With new ranks waiting, a run is offered only once a report shows its ranks present.

## Test

`test_a_run_that_died_with_the_schedulers_machine_is_not_offered_in_place_of_the_next` in `tests/simulated/recovery/test_evidence.py`, which fails without the fix. Both forms of the case pass.

## Cost

None measured.
