# 220: A clock that goes back disturbs other states

State: fixed. Harm: wrong. Found by the operator tester.

Superseded: [a time that goes back now begins a new average](../new-clocks.md). The rest describes 0.7.0 and before.

## How it showed

The tester had four cases. (a) A new clock passed the old one with its second step, and the average mixed both. (b) Two steps
behind reset a sum in the same analysis. (c) That sum then held the step that had been published as `failed`. (d) With a restart
between the two steps, the average began at the second and not at the first.

## Cause

A step that was behind ran from the initial state of the whole analysis, and the next one went on from that.

## Fix

(b) and (c) are fixed. If the analysis has other scans, the second step goes on from the old state without the averages' slots,
and the failed step is in no state. `since` is then the averages' first step, and `reason` says that the other scans go on.

(a) has no fix. Take two simulations that put the values 100, 100, 1, 1, 1 at the times 3, 4, 0, 10, 20:

| Simulation | What happened | The right last average |
|---|---|---|
| First | Its clock began again at 0, with a time step of 10. | 1 |
| Second | It has one clock, and passed 0 by mistake for the time 6. | 413 / 17, without that step |

Their calls are the same to the last byte, so every program gives both the same result. Any `ok` value is wrong for one of them.
Giving no value breaks the promise that a single stray step is left out, and for good, since no later step tells the two apart.
A restart before the time 0 changes nothing, since the first step of a run can have a stray time too. The step that went back is always published as `failed`.

(d) stays. The accepted step is published as `failed`, and the average says where it begins. To use it, a checkpoint would have to
hold two states. An analysis with nothing but averages still counts that failed step once the new clock is certain, as the manual
says.

## Second opinion

The work on campaigns checked the argument, and it holds. The two simulations are both within the manual, and make the same calls. The step that went back is `failed`, and each later value is the true average over the times that were given, from the step that its `since` names.

## Test

`test_a_new_clock_leaves_the_other_scans_their_steps` and `test_an_average_never_mixes_an_old_clock_with_one_that_passes_it_at_once` in `tests/unit/graph/test_graph_history.py`.

Up to 0.7.0: `test_a_new_clock_leaves_the_other_scans_their_steps_and_gives_them_no_failed_one` in `tests/unit/graph/test_graph_history.py`.

`test_a_single_stray_time_is_left_out_of_a_time_average`, after it, has the answer that case (a) gets.

## Cost

Beside other scans, an average begins with the new clock's second step.

## What did not work

Letting the average reset itself when it sees an earlier time was rejected on paper. Behind a hopping window it may not run again
until the new clock has passed the old one.
Guessing from the size of the time step was rejected too. It changes after skips and in adaptive solvers, and a wrong guess would erase the average of a whole campaign.
