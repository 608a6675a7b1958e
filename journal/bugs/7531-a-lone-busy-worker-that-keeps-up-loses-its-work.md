# 7531: A worker that alone is busy loses its work although it keeps up

State: open. Harm: promise. Found by the reviewer of changed tests, a model. It came with the fix of [7160](7160-one-late-worker-holds-up-calm-ones.md).

## How it showed

In the simulator, one of three workers gets one tick after each long turn, for 20 s. Each cell is one run, and the judge found nothing wrong in any. For the middle column, `Lateness.sift` passed every excuse on.

| The worker, and its turns | Every excuse counts: steps computed, new epochs | Now |
|---|---|---|
| The first, 0.3 s | 99 of 100, 0 | 99 of 100, 2 |
| The second, 0.3 s | 100 of 100, 0 | 100 of 100, 0 |
| The first, 1.9 s | 99 of 100, 0 | 100 of 100, 6 |
| The second, 1.9 s | 99 of 100, 0 | 99 of 100, 6 |
| The first, 9 s | 27 of 91, 0 | 90 of 91, 2 |
| The second, 9 s | 50 of 91, 0 | 91 of 91, 2 |

With turns of 9 s the move is right. With the shorter ones it saves no steps, and costs a repair and a worker.

## Cause

`protocol/lateness.py` asks whether a worker is much later than the others, and not whether anybody waits for it. Its silences then count as they did in 0.7.0.

## Fix

There is none. A worker sends a heartbeat in every fourth of its own ticks, so one that runs a quarter of them seems silent.
Sending them [by the clock](../heartbeats-by-the-clock.patch) cured the case with turns of 0.3 s. But real starved workers then passed for sound too, and held the alert up for 17 to 37 s ([the comparison](../patience.md)).
Work costs no time in the simulator, so its late worker keeps up where a real one with so few turns would not.

The test of 7160 demands the eviction with turns of 1.9 s, which delay every alert by that much. The guarantees already allow it, for a worker that is "much later than the other workers".
[A tester](../testers/0.9-second-limits.md) and [the auditor](../testers/0.9-auditor.md) agree that this move is right, so those two expected failures are gone.

**Two cases stay open.** With turns of 0.3 s the worker is never away for as long as any timeout, and only its own slow ticks make it seem silent.

The other came with the fix of [7461](7461-a-starved-machine-is-excused-as-it-returns.md). A single turn of 2.4 s moves no work among calm workers. If it begins just as another worker crashes, it does.
In the simulator, with eight workers, such a turn cost five of the seven survivors their work, each tried alone. A turn of 1.6 s did so for two. None lost its work if the turn began 0.3 s later.
On `cb506f52`, the three that were tried kept theirs through turns of up to 3 s. We guess that the worker misses the seal, and tried no fix.

## Test

`test_a_worker_that_alone_is_busy_keeps_its_work_while_it_keeps_up` and `test_nor_does_one_that_begins_as_another_worker_crashes`, in `tests/simulated/recovery/test_pulses.py`, each have a case that is expected to fail.
