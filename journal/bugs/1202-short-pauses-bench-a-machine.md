# 1202: Three short pauses bench a machine for long

State: fixed. Harm: lost. Found by the record tester.

## How it showed

One of two machines was paused or cut off for 2.5 s, three times, and the cluster was `healthy` before each. Ten seconds after the last, its worker was still benched.
The other machine then crashed, and took the state and the results with it. The case passes with one pause.

## Cause

Each term on the bench is three times the last. The fix of [105](105-benched-machine.md) ends a term when a probe is answered after one was not.
A worker that is benched for a silence which is already over never sees an unanswered probe.

## Fix

**Silence does not lengthen the term of a worker that the second copies need**, which is so while one worker or one machine serves alone (`Membership.select`).
Its term is 3 s. At first it could still grow with the age of the oldest unfinished step, which left [1205](1205-hung-analysis-benches-a-machine.md).

Terms still grow where the trouble looks lasting: if the workers lost touch before the epoch was complete, or if one link has stalled or broken while the peer is still heard.

## Test

`test_workers_that_the_second_copies_need_return_soon_after_each_of_many_pauses` in `tests/simulated/placement/test_machines.py`, which fails without the fix. The case passes, with pauses and with cuts.

## Cost

On two machines, one that keeps falling silent costs a failover each time. `Accuse` has one more field.

## What did not work

Short terms only for workers that did not answer the scheduler mended pauses of 2 s and more. After one of 1.7 s the worker is back in time for the seal, and is benched on its peer's word instead.
