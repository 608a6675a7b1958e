# 9501: A step is published again with another value

State: fixed. Harm: wrong. Found by the tester of the fixes for saved states, a model. It came with the fix of [8407](8407-a-lost-state-is-found-out-by-losing-a-step.md), and was in no release.

## How it showed

A kept job counted its steps. Both workers were killed as soon as a reader had step 194, with the value 195. The scheduler lived on, and new workers came.
A second reader and the recording then had step 194 of the same run as `ok`, with the value 26. That happened in two of three kills, and in none of three on 0.8.0.

## Cause

The scheduler hears of a result a little after a reader may. The rank still held the step, so the new workers computed it again, from an older save.

## Fix

A step that the lost coordinators may have published enters the recalled state, but gets no result unless that state lacks nothing that theirs had.

Two things keep such steps few. Each rank reports the step from which it had no link to any primary, since no lost worker can have that one or a later one.
And the scheduler keeps this bound, `Pipeline.forfeited`, through the further epochs that a recall takes.

## Test

`test_a_result_that_the_scheduler_has_not_heard_of_gets_no_other_value` in `tests/simulated/recovery/test_recall.py`.

## Cost

At 30 steps a second, a kill of both workers cost one or two results, where 0.8.0 lost 62. After a silence, all steps that the ranks held have `missed` rows, though the state has them.
A rank's status, a progress report and a pipeline each have one more field.

## What did not work

No rule can publish the held steps after a silence. Workers that got them, published them to a reader and then lost power leave the ranks and the scheduler with the same facts as workers that never got them.
That would change only if each result waited for the scheduler before a reader saw it. Results would then stop with the scheduler.
