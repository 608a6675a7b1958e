# 8702: Of ten slow workers, two are never relieved

State: open. Harm: stops. Found by the tester of the limits, a model.

## How it showed

Ten of 24 machines got slow links. Eight lost their ranks, and two kept theirs for the remaining 75 s. Only 10 to 13 of 42 steps had a value, though the sound workers had room for all.

## Cause

There are two, which the tester confirmed in a copy. A summary names eight workers at most (`NAMED_WORKERS`), and a relieved worker goes on reporting its link by its last load, so those fill every place. And `Trials.judge` takes a straggler on any other machine for proof that the work itself is slow, and excuses it for 30 minutes.

## Fix

None was landed. The tester took the second cause out, and that alone did not cure it. A summary should name only workers that have work to lose. A stage should be excused only if a worker that was measured as sound before the move is slow after it.

## Test

`tests/known/cases/slow_machines.py many` is an expected failure.
