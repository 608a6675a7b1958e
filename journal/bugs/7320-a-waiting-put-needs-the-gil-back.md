# 7320: A put that waits needs the GIL back from a thread without a core

State: open. Harm: promise. Found by the long checks ([705](705-tests-that-fail-now-and-then.md#the-long-checks-at-218ef112)), and traced by a model.

## How it showed

At a load of 286 on 32 cores, two puts of `tests.promises.endings --seed 245690` took 0.210 and 0.343 s, against the bound of 0.2. The checker measured only 0 and 25 ms of them without a core.

## Cause

Such a put waits for its verdict until 0.15 s, without the GIL. If the bridge's thread has lost its core while it holds the GIL, the caller then sleeps until that thread has run again. A sleep is no wait for a core, so the checker does not excuse it.

For the trace, eight ranks in three processes shared one core with busy processes, and put with `wait=True` while a worker paused again and again. Another process read every 2 to 3 ms what each caller slept on, and the state of its bridge's thread.

| Busy processes | Puts | The longest sleep for the GIL, inside or outside `put` | Samples of such sleeps in which the bridge's thread could have run |
|---|---|---|---|
| 7 | 5,816 | 60 ms | 2,814 of 2,816 |
| 16 | 4,909 | 210 ms | 4,554 of 4,558 |

The slowest put of the first row, less its wait for a core, slept on its receipt until 134 ms, and for the GIL from 157 to 182 ms. With 0.15 s before them, sleeps of 60 and 190 ms would give the two puts above.

**No put passed its bound in these runs,** by the checker's measure. The worst took 0.191 s, beside eight busy processes. With 16 the answers were probably too late for most puts to wait at all.
Three runs of the seed itself, with only the scheduler's faults and 24 busy processes on three cores, passed too. So this cause fits the failure, and is not proved for it.
A virtual machine whose host takes a core away would look the same, since the kernel does not count that as a wait.

## Options

None was built, since none is one rule. The caller cannot keep the GIL, because the bridge's thread needs it to hear the verdict. It cannot return to Python without it either.
A whole fix moves that thread's work out of Python. A put that does not wait keeps the GIL, apart from [a few cases](../put-without-a-lock.md#what-is-left).

## Test

`test_a_put_that_waits_is_not_held_up_by_a_thread_with_the_gil_and_no_core` in `tests/unit/bridge/test_late_puts.py` is an expected failure.
