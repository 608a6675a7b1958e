# 5504: A later output stalls the simulation for twice `FirstWait` once the cluster has ended

State: fixed. Harm: promise. Found by the tester `connectors`, a model.

## How it showed

With `Interval=10` and `StepWait=0`, a restart writes 25 and 30, and the cluster is then killed. Ten seconds later the output at 40 took 30.0 s with `FirstWait=15`, and in another run 24.0 s with 12. By default that would be two minutes on every rank. In 0, 9, 19, the output at 19 likewise waited one whole `FirstWait`. E4 and the manual say that later steps wait `StepWait`. The control restarts at 20, and waits 0.0 s. With no cluster from the start, only the first output waits.
It showed on every try, of two or more, and the control passes.

## Cause

`_put_first_outputs` and `_follow` make each held output patient. `_wait_once` ignores that its wait has failed, and by reading `is_flowing` stays true while a put is still admitted, so the next held output waits again.

## Fix

While the run goes on, a held output waits `StepWait` like any later step. The run's first output has already had `FirstWait`.
The remaining long waits, at a new leg and as the run ends, are left out once the rank has lost its cluster.

## Test

`test_held_outputs_do_not_wait_for_a_cluster_that_has_ended` in `tests/cluster/engine/test_engine_restarts.py`.

## Cost

Held outputs are put at once, so a slow analysis may now skip one. With `StepWait=0` and an idle cluster none was skipped in four stories that put two or three at once, with steps of 16 bytes and of 48 MB (one run each).

## What did not work

Only ending the wait for a lost cluster was rejected on paper. A slow analysis would still have held the simulation for `FirstWait`.
