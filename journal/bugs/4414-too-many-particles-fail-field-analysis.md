# 4414: Too many particles fail field analysis

State: open. Harm: promise. Found by the tester `answers`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

A step with too many particles (240 MB on a rank) also fails an analysis that reads only a field, if another analysis of the job uses both the particles and the same transform. The accepted step is never analysed, though the manual says that "the other analyses get the step". In a shared pipeline only CALL tasks are guarded, and the read of a column raises in a PIECE task (graph/compile/paging.py:67, executor/pieces.py:213). New since 0.6.0.

## Fix

None has landed.

## Test

`tests/known/cases/answers/too_many_particles_fail_field_analysis.py`, as an expected failure.
