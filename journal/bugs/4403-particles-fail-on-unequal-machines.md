# 4403: Particles fail on unequal machines

State: open. Harm: lost. Found by the tester `clients`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

With seven workers on one machine and one on another, 600 MB each, all 30 steps of 24 MB of particles are `accepted` and `failed` for a lone job on an idle cluster, although a sixteenth (37 MB) is "always" promised. With four and four all are `ok`. The room is divided among all workers that share a standby, here to 16.5 MB, so the advice "Add workers" can make it worse (worker/ingest/excess.py:167).

## Fix

None has landed.

## Test

`tests/known/cases/clients/particles_fail_on_unequal_machines.py`, as an expected failure.
