# 313: A restart follows the mistaken run

State: partly fixed, and no fix is possible for the rest. Harm: wrong. Found by the operator tester.

## How it showed

A run forgot `first_step=10`, and marked a checkpoint for step 10 itself. The right restart went on from that run's state: 155 for 55. That happened without `time=`, and with it if the time step shrank or the first time repeated the checkpoint's.

## Cause

The test of the clocks allowed four of the mistaken run's own time steps between the two, and no gap of 0. Without `time=` there is nothing to test.

## Fix

The gap may now be 0, and is measured by the longer of the two runs' time steps. A run that begins at the other's own first time is a new start. The test also covers a wrong `first_step` other than 0.

Without `time=` no fix is possible. Take two histories: in one the second run forgot `first_step`, and in the other the user began again on purpose. Both have a run of the steps 0 to 11 with a checkpoint for 10, then another such, and then a restart at 10.
Ranks send the same steps, times and checkpoints in both, and the right state differs. Tailrace keeps both states, takes the later, and warns in the first `reason`.

## Second opinion

The work on campaigns checked the argument, and it holds. One objection is that the manual asks for a new directory for a new start, so only the mistake would be left. But a rollback to step 0 is within the manual,
and so is a chain that goes on from the mistaken run's own checkpoint. Both need the later state, and send the same calls. Failing the values would fail those for the rest of their campaigns.

The check missed a form that times can tell, which a tester then found: [1650](1650-trial-from-time-zero-is-followed.md).

## Test

`test_the_times_of_the_runs_tell_a_wrong_first_step_without_any_state` in `tests/unit/campaign/test_lineage.py`. `test_a_restart_passes_over_a_mistaken_run_that_gave_no_times` there is expected to fail.

## Cost

None that was measured.

## What did not work

Taking the earlier run passes the tester's case, but is wrong for whoever did start over, and the second run has probably overwritten the simulation's own checkpoint. The restart's first time comes only after the state is chosen, and without `time=` it is 10 either way. So choosing again at the first step, which fixes [1028](1028-mistake-with-a-successor.md), does not help here.
Starting afresh would give no wrong `ok`, but would cost the state of every campaign that was begun again on purpose.
