# 8620: A late watch takes an earlier leg's new firing for history

State: fixed. Harm: untold. Found by the tester of the clients, a model.

## How it showed

An alert was ten steps behind at a redistribution, and `watch --on-alert` started after that. A firing that was published later was printed, and no command ran.

## Cause

`watch` took all results of earlier legs and runs for history, even of those that were still draining.

## Fix

At its start it asks the coordinator of each earlier pipeline that has not ended how far it has published.

## Test

`test_a_late_watch_tells_of_a_firing_that_an_earlier_leg_still_owes` in `tests/cluster/cli/test_notify.py`.

## Cost

One question for each draining analysis, at the start.

## What did not work

The tester proposed `Section.backlog_end`. That is set by a section's first poll, which comes only once the legs before it are read, so it would still have taken new firings for history.
