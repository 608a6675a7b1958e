# 4526: Waiting simulation takes all files

State: open. Harm: stops. Found by the tester `stress`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

With `ulimit -n 256`, which workers accept, a second simulation of 700 ranks that only waits for its turn takes all the files of two workers. The first run's steps are still `accepted`, but none of 4 new `tailrace watch` sees its firing alert in 25 s, and the workers log about 20 tracebacks a second. Waiting ranks keep their links with no bound, and the OSError aborts the workers' ticks before the state machine's turn (worker/process.py:414, worker/execution/executors.py:153, net/loops.py:119). A lone reader got through in 3 of 9 earlier tries.

## Fix

None has landed.

## Test

`tests/known/cases/stress/waiting_simulation_takes_all_files.py`, as an expected failure.
