# 1861: An older release's state with a halo starts afresh on other ranks

State: fixed. Harm: lost. Found by the tester of the late fixes to saved states. It is what the fixes of [1651](1651-halo-of-a-partial-state.md) and [1801](1801-twin-scans-swapped-in-one-use.md) left.

## How it showed

0.5.0 saved `time_average(u).map(f)[:, 1, 0] + time_average(u)[:, 22, 0]` on 6 ranks, where `f` calls `map_overlap`. The unchanged recipe started afresh on 2 ranks, and said that the state "cannot be read".
0.5.0 itself goes on there. A state of 0.4.0 started afresh with one scan too, as it does under 0.5.0.

## Cause

This bug, [1862](1862-threshold-resets-equal-scans.md) and [1647](1647-padded-state-reset-by-an-edit.md) have one cause. Nothing knew which elements a partial state has, or which an analysis needs.
Digests of the recipe stood in for both, and where those could not tell, every new chunk had to share elements with the old state. A chunk that is only a neighbour's halo shares none.

## Fix

A signature lists the chunks that its state was carried in, under each decomposition so far (`kept`). For an older format they are read from `parts.json`.

An analysis gives the same values on any chunks. So where the digests cannot tell, the recipe is compiled once more with its scans cut as the old state was. If it then carries no chunk that the state lacks, it reads no blank on the new blocks either.
The trial only adds states that go on. If the recipe fails on those chunks, the digests decide as before.

## Test

`test_an_older_state_with_a_halo_goes_on_on_larger_blocks` in `tests/unit/campaign/test_partial_states.py`.

Random analyses with equal scans, halos, lags and slices were also saved by the real 0.4.0 and 0.5.0, and resumed on other ranks. None started afresh, and each value was that of one continuous run.
Some thousands more went through four runs each in one process, with edits and other blocks between them, and none gave a wrong `ok`.

## Cost

Two fields in the saved signature. After a change of blocks or an edit, a recipe with a partial state runs two more times as it is compiled, and once more for each state that this does not settle.

## What did not work

A run of the recipe for each analysis took 16 s for 16 analyses. One run on the edges of all their states now settles most, and the same recipe took 3 s.

## Since then

Padding has been [removed](../partial-states.md), and with it this fix and those of its tests that looked at blanks.
