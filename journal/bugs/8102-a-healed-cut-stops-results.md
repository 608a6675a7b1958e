# 8102: After a cut has healed, results stop for 8 s

State: fixed. Harm: stops. Found by the tester of the clients' record, a model.

## How it showed

A cut of 18 s delayed an alert by a second. When it had healed, all results stopped for 8 s, and the worker that had come back was evicted again.

## Cause

A sealed worker keeps its control links for the next epoch. One that was cut off just then kept them for the whole cut, and took them up at its return. Its peers had closed them, and TCP's next try was 12 s off.

## Fix

A worker that has missed a placement drops those links, and dials. It knows that because its next placement comes whole, and not as a difference.

## Test

`test_a_worker_that_has_missed_an_epoch_dials_anew_in_place_of_links_that_may_have_backed_off` in `tests/simulated/recovery/test_links.py`.

## Cost

A returning worker dials a few links. Comparing the epochs' numbers was not chosen: they jump at each takeover, so every worker would dial then.
