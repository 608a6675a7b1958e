# 4830: Openpmd mesh without labels is refused

State: open. Harm: promise. Found by the tester `outside`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

A 3-D mesh with openPMD-api's default attributes is refused by `replay`, and raises in the simulation under the engine, with a message about `dims` ('mode', 'mode', 'x') that names neither the mesh nor axisLabels. The geometry is never read (datasets/openpmd_standard.py:54).

## Fix

None has landed.

## Test

`tests/known/cases/outside/openpmd_mesh_without_labels_is_refused.py`, as an expected failure.
