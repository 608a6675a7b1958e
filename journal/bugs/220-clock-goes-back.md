# 220: A clock that goes back disturbs other states

State: partly fixed. Harm: wrong. Found by the operator tester.

## How it showed

The tester had four cases. (a) A new clock passed the old one with its second step, and the average mixed both. (b) Two steps
behind reset a sum in the same analysis. (c) That sum then held the step that had been published as `failed`. (d) With a restart
between the two steps, the average began at the second and not at the first.

## Cause

A step that was behind ran from the initial state of the whole analysis, and the next one went on from that.

## Fix

(b) and (c) are fixed. If the analysis has other scans, the second step goes on from the old state without the averages' slots,
and the failed step is in no state. `since` is then the averages' first step, and `reason` says that the other scans go on.

(a) has no fix: the times 4, 0, 10, 20 are also those of one stray step, which the manual promises to leave out.

(d) stays. The accepted step is published as `failed`, and the average says where it begins. To use it, a checkpoint would have to
hold two states. An analysis with nothing but averages still counts that failed step once the new clock is certain, as the manual
says.

## Test

`test_a_new_clock_leaves_the_other_scans_their_steps_and_gives_them_no_failed_one` in `tests/unit/graph/test_graph_history.py`.

For what remains, `test_a_time_average_begins_afresh_on_a_new_clock_that_passes_the_old_one_at_once` in `tests/unit/graph/test_graph_history.py` is expected to fail.
It has case (a).

## Cost

Beside other scans, an average begins with the new clock's second step.

## What did not work

Letting the average reset itself when it sees an earlier time was rejected on paper. Behind a hopping window it may not run again
until the new clock has passed the old one.
