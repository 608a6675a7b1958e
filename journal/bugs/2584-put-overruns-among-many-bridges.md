# 2584: A `put` overruns its bound when 128 bridges share a process

State: partly fixed. Harm: promise. Found by the record tester.

## How it showed

`python -m tests.promises.traffic --workers 4 16` failed in its last part, at a load average of about 40 on 32 cores. Two puts took 227 and 354 ms, and neither had waited for a core.
That part was then run once more, beside the same on 0.6.0. The worst put took 160 ms, and 266 ms on 0.6.0. So it is not new. The 99th percentiles were 55 and 37 ms.

## Cause

The one background thread of such a process is often late, and `put` took that for a solver that holds the GIL. It waited for the thread, and then needed the bridge's lock and the GIL, of which neither is fair.
[put-without-a-lock.md](../put-without-a-lock.md) has the traces. The two puts above left none.

## Fix

`put` takes no lock, and waits for a late thread only if that lacked the GIL.

What remains: a put that does wait, such as a run's first, must get the GIL back from a thread that serves all the other bridges.

## Test

`tests/unit/bridge/test_handoff.py`, and the last test of `tests/unit/bridge/test_catch_up.py`.

What remains has no expected failure, and we tried none. It needs real threads that compete for the GIL, which neither the simulator nor the false clock of those tests has. `tests.promises.traffic` has shown it under load.
