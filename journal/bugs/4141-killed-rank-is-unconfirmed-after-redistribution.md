# 4141: Killed rank is unconfirmed after redistribution

State: open. Harm: promise. Found by the tester `clients`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

A rank that is killed just as a new leg opens gives `unconfirmed`, "the run may be complete", and not `aborted`. By my reading it never attached to that leg, so it is given up as unreachable and does not count as crashed (scheduler/membership/silent_ranks.py:36, worker/ingest/rank_session.py:157).

## Fix

None has landed.

## Test

`tests/known/cases/clients/killed_rank_is_unconfirmed_after_redistribution.py`, as an expected failure.
