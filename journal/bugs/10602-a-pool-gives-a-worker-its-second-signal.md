# 10602: A pool gives a retiring worker its second signal

State: open. Harm: lost. Found by [the second tester of pools](../testers/0.9-second-pool.md), a model.

## How it showed

All processes of a pool's machines got one SIGTERM, as from a batch system, and another machine joined 5 s later. The old workers stopped at once, and said that they may have held the only copies.
A job without `keep` started afresh, and its earlier results were gone. A kept job lost nothing, since its recorder had caught up. If only the agents got the signal, the member moved with its state.

It shows before this release's last fixes to pools too.

## Cause

When the plan moves a member, `Processes.retire` in `pool/processes.py` sends its workers SIGTERM. It knows only of the agent's own signals. A worker that has been retiring for 3 s takes this one as the order to stop at once.
The reverse order showed too: a time limit's SIGTERM stopped a worker that the agent had been retiring behind a cut.

## Fix

None was tried. The pool could retire its workers with a signal of its own, as it does its recorders, that never counts as a first or a second one.

## Test

`tests/known/cases/pool_signals_a_worker_again.py` is expected to fail.
