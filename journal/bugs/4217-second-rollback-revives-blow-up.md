# 4217: Second rollback revives blow up

State: fixed. Harm: wrong. Found by the tester `operator`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

A second rollback brings the abandoned, blown-up run back, silently. Run A blows up at step 15 and is stopped at 34, run B goes back to 10 and reaches 50, and the simulation restarts from B's checkpoint 30. The time step went from 1 to 0.5 at step 22 in both. The sum at step 30 is 15000000135 for 465, `ok`, old `since`, no `reason`, and A's rows replace B's in `open_results`. A run keeps its true time step only at its last two checkpoints, so B is judged by its mean pace and "differs", while A fits exactly and wins as a long shot (protocol/state/run_times.py:38, protocol/state/parents.py:58). A regression: 0.6.0 passes this case.

## Fix

The tester did not have the work that followed `b4ebbfcf`. With that work the case passed, in one run. The cure is probably that of [3524](3524-a-restart-follows-the-abandoned-run.md), but that was not traced, and the case's relatives have not been tried.

## Test

See 3524. It has none of its own yet.
