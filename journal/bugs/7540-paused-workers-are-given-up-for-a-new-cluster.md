# 7540: Paused workers' states are given up for a new cluster

State: fixed. Harm: lost. Found by the tester of the promises, a model, with `tests.promises.campaign --late-workers --seed 79305`. It was new in 0.8.0.

## How it showed

Between two runs, all four workers were paused for 20 s. Meanwhile the scheduler was killed and started again by hand, one new worker joined, and the next simulation came.
After 16 s the new scheduler gave the paused workers up. The states went back from step 429 to their last save, at step 5. 0.7.0 waited for the old workers, and lost nothing.

## Cause

The cure for [6022](6022-replacement-waits-after-a-loss-of-power.md) took 16 s of silence for a loss of power. A cut looks the same, and so did a pause.

## Fix

That rule is deleted. A new cluster waits until each old holder is dead or given up, and then always fences the rest. See [giving-up.md](../giving-up.md).

## Test

`test_a_new_cluster_gives_up_no_paused_worker` in `tests/simulated/recovery/test_takeover.py`, `test_a_frozen_cluster_loses_nothing_to_a_new_one_that_has_no_consent` in `tests/cluster/test_replacement.py`,
and the planted error "silence gives a worker up" in `tests/model`.

## Cost

After a loss of power, a new cluster skips every step until the old machines are back, or somebody consents: with `tailrace give-up`, or beforehand with `--lost-timeout`.
