# 1205: Beside a hung analysis, short pauses bench a machine for long

State: open. Harm: lost. Found by the record tester.

## How it showed

A job of a lower priority hung. One of two machines was paused or cut off for 2.5 s, three times, and ten seconds after the last its worker was still benched.
The status said `degraded`. The other machine then crashed, and took a running sum and its results with it, in three runs of three. The case passes with one pause, or without the hang. 0.5.0 loses them too.

## Cause

The fix of [1202](1202-short-pauses-bench-a-machine.md) shortens the term only to the age of the oldest unfinished step (`Blocklist.shorten`), so that failovers cannot keep a slow step from ending.
A hung analysis' step grows old without end, so the terms grow as before.

## Fix

None was tried. Leaving suspended analyses out of that age would bring [904](904-slow-step-never-ends-in-a-lasting-cut.md) back for a slow step, while a machine keeps falling silent.

## Test

`test_the_second_machine_returns_soon_after_each_short_pause` in `tests/simulated/placement/test_pauses_beside_a_hang.py` is expected to fail with the hang.
