# 5143: A restart's repeated output displaces regular ones, if a checkpoint or stop soon follows

State: open. Harm: lost. Found by the tester `connectors`, a model.

## How it showed

With `Interval=10`, a job stops at 25. The restart writes 25, 30, 36, 40, 50 and 60, where 36 stands for a signalled checkpoint. The engine counts 25, and leaves out 30 and 40: the sum is 165 for 210. adios2.md says that a chain of restarts has the steps of a run that never stopped.
If the restart instead stops at 35 or 36, and a third job goes on, 25 stays in place of 30 for good: 145 for 150, with no reason on any result. The last release aborted these simulations. It showed in every run, and the control passes.

## Cause

After three outputs that do not agree, `first_regular` falls back on the first, even if another is a multiple of `Interval`. It also prefers two irregular outputs that happen to be an interval apart. The journal admits only the case of two outputs.

## Fix

None has landed.

## Test

`tests/known/cases/physicist/engine_takes_a_repeated_stop_for_the_beat.py`, as an expected failure.
