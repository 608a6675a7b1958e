# 4208: States of two decompositions are mixed

State: fixed. Harm: wrong. Found by the tester `leads`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

A time average of per-block sums mixes two decompositions: [5.5, 6.5] for [7, 5], `ok`, `since=0`, no `reason`, at a restart and also with `redistribute`. It takes only an unrelated analysis `sums[:, 1]` in the recipe, which raises in the single-block trial, whose errors are swallowed (campaign/recipes.py:78).

## Fix

If the recipe raises on a single block, it is run on the ranks' own blocks, and each public call is at once made again on the single block (`campaign/identity/shadows.py`). A call that raises there affects only what depends on it. A state goes on if its own calls give the same shapes on both. Otherwise it starts afresh and says why, also if nothing could be found out.

The trial on a partial state's old blocks had the same fault (4203). It now falls back on building that one analysis in the same way.

I read every other swallowed exception in `campaign`. Those in the repeated run, the earlier texts and the earlier releases' digests only withhold a proof of sameness. One remains that takes an unknown for the same: `meanings.py` gives two failures to digest a task the same digest.

The test by shapes still cannot see that `sums[:, 0]` or `sums.max(axis=1)` depends on the blocks, while `sums.sum(axis=1)` does not.

## Test

`test_a_state_with_a_value_for_each_block_does_not_serve_other_blocks` and `test_an_analysis_that_raises_on_the_old_blocks_costs_no_other_its_state`, in `tests/unit/campaign`.

## Cost

One more run of the recipe, with each call made twice, when a trial has raised.

## What did not work

I considered calling every state unknown once the trial raises, but then one analysis would reset all others. A dict's transcript would isolate them too, but it is limited to 1 MiB.

My first test of the old blocks passed without the fix. A second trial changes only the scans' blocks, so the other analysis has to raise behind a scan.
