# 4109: Refused leg ends the recorder

State: open. Harm: lost. Found by the tester `operator`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

If the job is refused for ONE leg's blocks (here a rank over its `put_timeout`) for longer than `--timeout` (60 s; 5 s in the case), the recorder exits 1 and releases the job. The job goes on at the next redistribution, but nothing more of the run is recorded or saved: 5 of 5 accepted steps have no row. The Slurm script restarts only a killed recorder. Known with a smaller harm: known-issues.md admits no results "until the next one". A leg's refusal is judged as a whole run's (recording/keeper.py:400).

## Fix

None has landed.

## Test

`tests/known/cases/operator/refused_leg_ends_the_recorder.py`, as an expected failure.
