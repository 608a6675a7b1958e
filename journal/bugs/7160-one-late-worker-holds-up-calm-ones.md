# 7160: One worker that stays late holds up the calm ones

State: fixed. Harm: stops. Found by the tester of suspicion and priorities. It came with the excuses, after 0.7.0.

## How it showed

Three workers on three machines ran the checker's analyses, at four steps a second. One worker was made late, and the others had time to spare. Each cell is one run, and every answer was right.

| The late worker | 0.7.0: steps computed, longest gap | With [excuses](../excuses.md) |
|---|---|---|
| Gets about 1.5% of a core for 45 s, beside a busy process | All, 3.4 s | 123 of 185, 12.5 s. The balance relieved it after 24 s. |
| Gets about 0.4% of a core for 45 s | All, 1.6 s | All, 1.6 s. Its pulse stopped too. |
| Spins in one endless turn | All, 1.5 s | 71 of 130, 21.7 s |
| Spins in turns of 8 s, for 45 s | All, 2.2 s | 4 of 192, 24.6 s. It was not relieved while that lasted. |

The spinning came from a signal handler that the tester had put into the store. No ordinary cause of the last two rows is known.

## Cause

A worker is excused for 20 s of one turn, and each tick begins a new turn. Nothing asks whether the others are late too, which is the case that excuses are for.
The balance needs the late worker's own timings, over two windows of steps, and those come late or never. A worker without a share also goes on holding copies.

## Fix

Workers and the scheduler each add up every worker's excuses over the last 7.5 s. A worker that has lost over twice as many ticks as the median worker, and 1.5 s more, is not excused, and its silences count as in 0.7.0.
The sums stand still from a seal until every copy is in its place, since a repair may load one worker alone. See [the design](../excuses.md#a-worker-that-is-late-alone).

## Test

`test_pulses.py::test_calm_workers_go_on_without_a_machine_that_stays_seconds_late`.

Four older tests had one busy worker among calm ones keep its work for 5 to 40 s, which is this bug. In three of them the other workers now lose every other tick, and the checks are unchanged.
In the test of a seal, the worker is now busy until the repair has ended, and not for 10 s. A new test bears one lone turn of 2.4 s.

## What did not work

These were only reasoned.

- Counting the 20 s from when the loop last kept up would bring [6721](6721-busy-workers-are-evicted-one-after-another.md) back, on cores that stay full.
- Refusing the excuses of a machine that alone has been late for 20 s would end the last row. It would gain almost nothing in the first, and needs a rule for when that count begins again.
