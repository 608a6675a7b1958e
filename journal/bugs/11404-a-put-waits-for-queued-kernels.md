# 11404: A put of arrays on a GPU waits for the queued kernels

State: open. Harm: promise. Found by a model that read the manual of 0.8.0.

## How it showed

The manual admits that `put_timeout` cannot bound that wait. With a test device whose copy to the host takes 0.5 s, a put took 0.54 s against the bound of 0.2. No GPU has run it.

## Cause

The solver may overwrite an array once `put` returns, so `put` waits for the copy, which lies behind the solver's own kernels.

## Fix

None was tried. `put` could queue a copy on the device and return, and leave the transfer to another thread. That takes the device's memory, and each library's streams.

## Test

`test_a_put_keeps_its_bound_behind_queued_kernels` in `tests/cluster/bridge/test_devices.py` is an expected failure.
