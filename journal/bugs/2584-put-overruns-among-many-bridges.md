# 2584: A `put` overruns its bound when 128 bridges share a process

State: fixed. Harm: promise. Found by the record tester.

## How it showed

`python -m tests.promises.traffic --workers 4 16` failed in its last part, at a load average of about 40 on 32 cores. Two puts took 227 and 354 ms, and neither had waited for a core.
That part was then run once more, beside the same on 0.6.0. The worst put took 160 ms, and 266 ms on 0.6.0. So it is not new. The 99th percentiles were 55 and 37 ms.

## Cause

The one background thread of such a process is often late, and `put` took that for a solver that holds the GIL. It waited for the thread, and then needed the bridge's lock and the GIL, of which neither is fair.
[put-without-a-lock.md](../put-without-a-lock.md) has the traces. The two puts above left none.

## Fix

`put` takes no lock, and waits for a late thread only if that lacked the GIL.

A put that did wait, or lost the GIL in its copy, still had to get it back from a thread that serves all the other bridges.
That thread lets go of the GIL at each system call and has it back at once, so Python never forces a switch.
It now sleeps for 1 ms before each message and flush while any put of its process has used three quarters of its bound (`bridge/late_puts.py`).

With 800 bridges in a process and a `put_timeout` of 40 ms, on four cores of a busy machine, two runs of 12 s each gave these figures. They leave out a put's own wait for a core.

| | Puts over their bound | The longest |
|---|---|---|
| Without the sleep | 16 of 10,803, and 4 of 12,195 | 103 and 53 ms |
| With it | 0 of 9,771, and 1 of 10,889 | 37 and 41 ms |

During that one put the background thread had waited 21 ms for a core. Each of the ten longest puts needed two sleeps at most.

## Test

`tests/unit/bridge/test_handoff.py`, the last test of `tests/unit/bridge/test_catch_up.py`, and `tests/unit/bridge/test_late_puts.py`.
The last makes the unfairness certain by a long switch interval, and fails without the sleep.

## Cost

While a put is that late, as in a very large copy, the background thread handles about a thousand events in a second at most.

## What we could not explain

The first two runs with the sleep had three puts of 0.21 to 0.38 s among 27,639, at a load average of 84 on 32 cores. They recorded neither thread's time on a core, so we cannot say what held those puts up.
The five runs that did record it had no such put. Three of them had the default bound of 200 ms, and their longest of 37,535 puts took 131 ms.
