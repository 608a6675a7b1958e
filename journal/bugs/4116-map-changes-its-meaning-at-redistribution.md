# 4116: Map changes its meaning at redistribution

State: open. Harm: wrong. Found by the tester `clients`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

A dict's `map` function is called again on a worker at each redistribution, so its meaning silently changes: a gain from the analyst's environment falls back to its default, a rewritten weights file is read anew, and an unseeded `default_rng()` projection is drawn again. A running sum goes 800, 1600, 1608, 1616 instead of 2400, 3200, all `ok`, in ONE state. (With a relative file name the job instead ends with `JobRefused`, and `ending` is `closed`.) The transcript is replayed (campaign/transcripts.py:91), and its states are declared unchanging without any comparison (protocol/restarts/dicts.py:11). 0.6.0 has no `redistribute`. The tester `record` found it too.

## Fix

None has landed.

## Test

`tests/known/cases/clients/map_changes_its_meaning_at_redistribution.py`, as an expected failure.
