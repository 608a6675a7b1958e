# 4414: Too many particles fail an analysis of a field

State: fixed. Harm: promise. Found by the tester `answers`, a model.

## How it showed

A step with 240 MB of particles on a rank also failed a spectrum that read only a field. Another analysis used both the particles and that transform, so the two shared a pipeline.

## Cause

In a shared pipeline a call that raises gives a `Failure`, which reaches only the analyses that need its value. The read of a column is no call, so its error failed the whole step.

## Fix

Such a pipeline's column readers give a `Failure` too (`executor/pieces.py`).

## Test

`test_particles_that_a_rank_could_not_send_fail_only_the_sharers_that_read_them` in `tests/unit/graph/test_sharing.py`. It fails without the fix.

## Cost

None that is known.
