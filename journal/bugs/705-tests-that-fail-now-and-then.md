# 705: Tests that fail by chance

State: partly fixed. Harm: promise. Found by CI, by the developers of 0.5.0, and by the lead.

## How it showed

`test_a_job_that_is_behind_and_not_lower_is_named_for_the_skips[equal]` in `tests/promises/short/test_sharing.py` failed CI once for 0.5.0.
With nine tests at a time on 3 cores, the real-process tests of the scheduler's traffic and of 64 ranks fail. See [the earlier account](../steady-tests.md).

Then CI refused this round's first hand-in, for a test of the dashboard that had passed in a fresh clone. So the suite was run again and again at loads of 40 to 110 on 32 cores, and its real-process tests with random sleeps of 0.1 to 0.45 s in `Shell.flush`.

## Cause

| The test | Why it failed | What was done |
|---|---|---|
| The dashboard's new token | It raced the scheduler for the contact file. | It follows the operator's real steps ([403](403-dashboard-keeps-revoked-token.md)). |
| A refused job leaves no files open | The product kept them. | [1311](1311-ended-executors-keep-pipes.md) |
| A failing exit names the first rank | It interrupted the other rank, which might not have put the step yet. | It waits for that put. |
| A forked child keeps no link open | It waited for a child of C's `fork` to exit. If another thread had just asked for the GIL, the child waits for ever to hand it over: 141 of 200 did in a trial with a short switch interval. | It kills the child. |
| A plan that promises too much is caught | It searched for 130 s, and timed out at a load of about 100. | It begins at a seed that shows the planted bug. |
| A default `put` waits briefly | It needs one round trip of under 10 ms, and got none in a minute at a load of about 100. | Nothing. That time is what it tests. |

## Fix

Those in the table. After them, all 494 real-process tests passed once with the sleeps, at loads of up to 120. The failure of 0.5.0 never came again, so its cause is still unknown, and three tests still need a machine that is not overloaded.

## Test

None is marked. The bug is in the tests' steadiness.

## What did not work

The first patch slept in each shell by itself. Some tests run 64 bridges on one event loop, which then slept all the time, and 11 tests failed for that alone. The sleeps have to be counted for the whole process.
