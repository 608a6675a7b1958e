# 4211: A gap is never named

State: fixed. Harm: wrong. Found by the tester `leads`, a model.

## How it showed

A sum left out steps 10 to 19 at a restart. If the clock also went back a little, the only remark was that on the time average. If a second restart left out one more step during a warm-up, only that step was named.

## Cause

A state had room for one remark, and a later one replaced it. The path for a step whose time is behind also took over nothing from the origin.

## Fix

Gaps are stored as numbers: see [4210](4210-gap-is-named-only-once.md). Remarks that wait for a value are joined, and both paths take over the origin's through one function, `Coordinator._with_past`.

## Test

`test_a_second_gap_during_a_warm_up_does_not_hide_the_first` and `test_a_new_clock_hides_no_gap_of_the_other_scans` in `tests/cluster/campaign/test_coverage.py`.
