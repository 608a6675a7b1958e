# 7160: One worker that stays late holds up the calm ones

State: open. Harm: stops. Found by the tester of suspicion and priorities. It is new since 0.7.0.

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

None yet. Stop the late worker, and the others take over.

## Test

`test_pulses.py::test_calm_workers_go_on_without_one_that_stays_seconds_late` is expected to fail.

## What did not work

These were only reasoned.

- Counting the 20 s from when the loop last kept up would bring [6721](6721-busy-workers-are-evicted-one-after-another.md) back, on cores that stay full.
- Refusing the excuses of a machine that alone has been late for 20 s would end the last row. It would gain almost nothing in the first, and needs a rule for when that count begins again.
