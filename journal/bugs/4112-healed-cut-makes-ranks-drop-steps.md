# 4112: Healed cut makes ranks drop steps

State: open. Harm: lost. Found by the tester `record`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

One fault. A worker is cut off for 8 s, the ranks redistribute meanwhile, and the cut heals. All ranks are alive, yet 20 to 23 steps in a row (6.5 s) are `lost`, their receipts stay `pending` for good, and the next step, which every rank was told is `accepted`, is `lost` too for an analysis with a lag. In the soak it cost the top-priority alert two steps. The rank lets go of its link to the silent worker but leaves it open (bridge/run/links.py:274). The returning worker answers on it that the old leg's run was replaced (worker/ingest/control_links.py:128), and the rank, which does not check whose link that is, leaves its present leg and drops its outbox and its votes (bridge/state_machine.py:424). About every second healed cut does it.

## Fix

None has landed.

## Test

`tests/known/cases/record/healed_cut_makes_ranks_drop_steps.py`, as an expected failure.
