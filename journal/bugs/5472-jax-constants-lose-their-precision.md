# 5472: With `jax_enable_x64`, a function's JAX arrays reach the workers as float32

State: fixed. Harm: wrong. Found by the tester `recipes`, a model.

## How it showed

The script enables `jax_enable_x64`, and its function uses `radius = 1e8 + jnp.arange(8.0)`. It gives 28 in the script and `ok` 24 on the workers, though the manual says that JAX's precision goes along (L8). It showed in both of two setups, and the control with a NumPy array passes. The case needs JAX, which the project does not install.

## Cause

By reading: `Opened.__init__` unpickles the copy before its options are swapped in, and JAX narrows an array as it loads it.

## Fix

A copy's options hold while it loads, as they do while it runs. They are lifted for each import, which happens once for all calls: else the precision that a package's import sets would end with the copy.

## Test

`test_a_copy_is_loaded_with_its_precision` and the one after it in `tests/unit/executor/copies/test_settings.py`. They use `decimal`.
