# 1861: An older release's state with a halo starts afresh on other ranks

State: open. Harm: lost. Found by the tester of the late fixes to saved states. It is what the fixes of [1651](1651-halo-of-a-partial-state.md) and [1801](1801-twin-scans-swapped-in-one-use.md) left.

## How it showed

0.5.0 saved `time_average(u).map(f)[:, 1, 0] + time_average(u)[:, 22, 0]` on 6 ranks, where `f` calls `map_overlap`. The unchanged recipe started afresh on 2 ranks, and said that the state "cannot be read".
0.5.0 itself goes on there. So does this version on 6 ranks, from a state of its own, or with one scan.

A state of 0.4.0 starts afresh with one scan too, as it does under 0.5.0.

## Cause

Neither state can show that its analysis needed the same elements, so `check_overlap` asks every new chunk to share some with it. A chunk that is only a neighbour's halo shares none.

## Test

`test_a_state_of_0_5_0_with_a_halo_goes_on_on_larger_blocks` in `tests/unit/campaign/test_needless_fresh_starts.py` is expected to fail with equal scans.
