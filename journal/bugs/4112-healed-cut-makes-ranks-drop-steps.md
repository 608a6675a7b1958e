# 4112: Healed cut makes ranks drop steps

State: fixed. Harm: lost. Found by the tester `record`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

One fault. A worker is cut off for 8 s, the ranks redistribute meanwhile, and the cut heals. All ranks are alive, yet 20 to 23 steps in a row (6.5 s) are `lost`, their receipts stay `pending` for good, and the next step, which every rank was told is `accepted`, is `lost` too for an analysis with a lag. In the soak it cost the top-priority alert two steps. The rank lets go of its link to the silent worker but leaves it open (bridge/run/links.py:274). The returning worker answers on it that the old leg's run was replaced (worker/ingest/control_links.py:128), and the rank, which does not check whose link that is, leaves its present leg and drops its outbox and its votes (bridge/state_machine.py:424). About every second healed cut does it.

## Fix

The tester did not have the work that followed `b4ebbfcf`. With that work the case passed, in one run. The cure is probably that of [3526](3526-a-returning-worker-ends-a-ranks-leg.md), but that was not traced, and the case's relatives have not been tried.

## Test

See 3526. It has none of its own yet.
