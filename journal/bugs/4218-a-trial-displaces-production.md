# 4218: A short trial displaces the production run

State: partly fixed. Harm: wrong. Found by the tester `operator`, a model.

## How it showed

Production ran to step 39. A trial put the steps 10 to 12, or none, and closed. The restart at 40 followed the trial: 3159 for 861.

## Cause

A run's recorded end was only ever a lower bound, since its cluster may have been killed. So any rollback might have reached step 40, and hid the run that it had superseded.

## Fix

A run now records that all of its ranks have said where they stop (`Segment.has_known_end`, format 5). They do so when they close, raise or exit. One that ended before the step hides no other run.

At first the other run counted only if it had a state for that very step. The [simulator's judge](../judging-what-a-value-covers.md) then found a restart that followed a closed trial, because production's last states had not been saved.

A trial that is killed still looks like a rollback whose last steps never reached the cluster. Following the older run then would bring a blown-up state back in silence. So the restart follows the trial, says which steps it leaves out, and names the other run's state to adopt.

So does a restart after a closed trial that came further than a killed production run is known to have come. That looks the same as a campaign of which one batch job went unrecorded.

## What did not work

Counting a crash that the cluster saw as a known end was written and taken out again. The steps that a rank puts just before it is killed may never be heard of. A true rollback that is killed right after a checkpoint would then pass for a trial.

## Test

`test_a_trial_that_has_closed_hides_no_later_checkpoint` in `tests/unit/campaign/test_lineage.py`, and the first test of `tests/cluster/campaign/test_trials.py`.

`test_a_trial_that_was_killed_hides_no_later_checkpoint`, in the former file, is expected to fail: the restart follows the trial. It passes if the trial's end is known.
