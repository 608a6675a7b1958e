# 2584: A `put` overruns its bound when 128 bridges share a process

State: open. Harm: promise. Found by the record tester.

## How it showed

`python -m tests.promises.traffic --workers 4 16` failed in its last part, at a load average of about 40 on 32 cores. Two puts took 227 and 354 ms, and neither had waited for a core.
That part was then run once more, beside the same on 0.6.0. The worst put took 160 ms, and 266 ms on 0.6.0. So it is not new. The 99th percentiles were 55 and 37 ms.

## Cause

It was not traced. The likely cause is the wait for the GIL, since the check plays 128 ranks in each process.
With at most 16 in a process, the worst of half a million puts amid faults took 39 ms ([unattended-checks.md](../unattended-checks.md)).
