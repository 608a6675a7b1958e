# 9102: `Particles` takes no `*`

State: fixed. Harm: stops. Found by the tester of clients and connectors, a model.

## How it showed

With `Particles=sp*`, the groups `sp1` and `sp2` were served neither as particles nor as arrays.

## Cause

The pattern was taken for a group's name.

## Fix

A pattern stands for the outermost groups that fit it. A variable that lies in no such group stays an array.

## Test

`test_a_pattern_in_particles_stands_for_each_group_that_fits` in `tests/cluster/engine/test_engine_errors.py`.

## Cost

None that was measured.
