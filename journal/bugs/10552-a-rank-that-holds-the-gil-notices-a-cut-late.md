# 10552: A rank whose solver holds the GIL notices a cut late

State: open. Harm: stops. Found by [the second tester of the limits](../testers/0.9-second-limits.md), a model.

## How it showed

Four ranks put a step every 2 s, and held the GIL in between. They were cut off from one of two machines of workers, which still reached each other.
No result came for 26 s. One step later the ranks went back to that machine, and results stopped for 24 s more. So 18 of 30 steps were skipped, where work should leave a stalled link after 7.5 s.

With the GIL released, no result was over 0.5 s late, and no step was skipped. The first wait is as long on `cb506f52`.

## Cause

This comes from reading the code. `Links.watch` counts the primary's silence in the ticks of the bridge's thread, which gets about one in each put. The workers hear each other, so only the ranks can report this cut.
The detour's first hold lasts 3 s, which is far less than the time that it took to find the cut. [Bug 128](128-gil-failover-late.md) is a relative, in which the workers do notice the fault.

## Fix

None was tried. A rank could count the time on the clock, provided that it has heard its standby in that time.

## Test

`tests/known/cases/cut_while_the_solver_holds_the_gil.py` is expected to fail.
