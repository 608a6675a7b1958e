# 6480: A recorder ends on a look at the cluster from before its signal

State: fixed. Harm: lost. Found by CI, on a busy machine. It was never released.

## How it showed

A whole allocation got SIGTERM after five quick steps. The recorder ended at once, and its directory had no state.

## Cause

This is read from the code, since the failure came once and left no log. The recorder took its last goals from the look in which it first noticed the signal.
That look may have begun before the signal, and even before the run. It then showed no pipeline, so nothing was left to write.
A look in which the root worker answered for another version of the placement showed no progress either.

## Fix

Goals come only from a look that began after the signal, and whose answer fits its placement. The handler is also in place before the command says that it records.

## Test

`test_a_look_that_began_before_the_signal_sets_no_goals` in `tests/unit/campaign/test_termination.py`.
