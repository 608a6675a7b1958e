# 4135: Peek at a state refused at redistribution

State: open. Harm: promise. Found by the tester `clients`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

`client.peek(mean)` raises `JobRefused("no running job carries all of its state")` if the ranks redistribute while it waits, although the job and its state go on. It looks for the lender at once, before the job is compiled for the new leg (client/client.py:139, client/peeks.py:48). The tester `record` found it too.

## Fix

None has landed.

## Test

`tests/known/cases/clients/peek_at_a_state_refused_at_redistribution.py`, as an expected failure.
