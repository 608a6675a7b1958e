# 5143: A restart's repeated output displaces regular ones, if a checkpoint or stop soon follows

State: fixed. Harm: lost. Found by the tester `connectors`, a model.

## How it showed

With `Interval=10`, a job stops at 25. The restart writes 25, 30, 36, 40, 50 and 60, where 36 stands for a signalled checkpoint. The engine counts 25, and leaves out 30 and 40: the sum is 165 for 210. adios2.md says that a chain of restarts has the steps of a run that never stopped.
If the restart instead stops at 35 or 36, and a third job goes on, 25 stays in place of 30 for good: 145 for 150, with no reason on any result. The last release aborted these simulations. It showed in every run, and the control passes.

## Cause

After three outputs that do not agree, `first_regular` falls back on the first, even if another is a multiple of `Interval`. It also prefers two irregular outputs that happen to be an interval apart. The journal admits only the case of two outputs.

## Fix

Two multiples of `Interval` settle the beat. Any other beat needs a lead of two outputs over the multiples. If the run ends first, or five outputs do not tell, the beat with most outputs wins. A multiple then counts double, unless it is the latest output. See [the design](../engine-steps.md).

## Test

The stories "a repeated stop and a checkpoint", "stops an interval apart" and "a checkpoint an interval after a stop" in `tests/cluster/engine/test_engine_restarts.py`.

## Cost

A rank may hold four first outputs in place of two. A whole run of 35, 40 and 45, with a checkpoint at 40, looks like 25, 30 and 35, so 40 now counts in place of 35.

## What did not work

Always preferring a multiple was rejected on paper. A run of 35 and a stop at 40 would lose 35.
