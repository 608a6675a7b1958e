# 10602: A pool gives a retiring worker its second signal

State: fixed. Harm: lost. Found by [the second tester of pools](../testers/0.9-second-pool.md), a model.

## How it showed

All processes of a pool's machines got one SIGTERM, as from a batch system, and another machine joined 5 s later. The old workers stopped at once, and said that they may have held the only copies.
A job without `keep` started afresh, and its earlier results were gone. A kept job lost nothing, since its recorder had caught up. If only the agents got the signal, the member moved with its state.

It shows before this release's last fixes to pools too.

## Cause

When the plan moves a member, `Processes.retire` in `pool/processes.py` sends its workers SIGTERM. It knows only of the agent's own signals. A worker that has been retiring for 3 s takes this one as the order to stop at once.
The reverse order showed too: a time limit's SIGTERM stopped a worker that the agent had been retiring behind a cut.

## Fix

The pool retires its workers with a signal of its own, `RETIRE` in `worker/process.py`, which counts neither as a first signal nor as a second one. A worker stops at once only at the second SIGTERM or SIGINT, in whichever order they come.

## Test

`test_a_member_moves_with_its_state_long_after_all_its_processes_have_had_sigterm` in `tests/cluster/pool/test_troubles.py` replaces the tester's case. Two tests in `tests/unit/pool/test_leaving.py` show the signal that is sent, and the reverse order.
All three failed without the fix. The tester's case gave a sum of 2 for 12 steps without it, and 11 for 11 with it. The reverse order was not run by itself on real processes.

## Cost

A worker that only its pool has retired no longer logs what it waits for. A worker of 0.8.0 has no handler for the new signal, so it would die if a new agent took it over and moved its member. That is from reading.
