# 8808: A C++ rank gets no step if llvmlite comes from conda-forge

State: fixed. Harm: stops. Found by the tester of outside environments, a model.

## How it showed

A rank that linked an older libstdc++ could not load conda-forge's llvmlite. A recipe with a mean had all steps skipped.

## Cause

As in [8209](8209-uncompiled-sum-stops-every-job.md).

## Fix

A rank never imports llvmlite: [the sums are made after `put`](../sums-after-put.md). A C++ rank with Debian 12's libstdc++ now sends its mean from an environment with conda-forge's Python 3.13, NumPy and llvmlite.

## Test

`tests/cluster/bridge/test_sums_in_the_simulation.py` runs a rank with a sum, and checks that its process maps no further code, from a file or in memory.

## Cost

See [the design](../sums-after-put.md#what-it-costs).
