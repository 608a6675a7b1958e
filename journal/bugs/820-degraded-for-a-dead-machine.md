# 820: The status stays `degraded` for a machine that is known to be dead

State: fixed. Harm: promise. Found by the suite, in 3 of 16 runs on a busy machine.

## How it showed

After both workers of one of two machines were killed, `test_a_machine_with_two_workers_dies_amid_big_chunks` waited in vain for a whole cluster. The status said that the other machine's workers were silent, and listed none. It came with the fix of bug 106.

## Cause

The new placement can be made before a killed worker has refused a connection, and then lists it as absent for the whole epoch.

## Fix

The status believes the scheduler's present list of silent workers.

## Test

`test_a_worker_that_was_found_dead_after_the_placement_degrades_nothing` in `tests/unit/client/test_diagnosis.py`. The fault test is unchanged.

## Cost

None.

## What did not work

Nothing was tried in vain. The status of a failing run showed the cause, and 24 runs passed after the fix.
