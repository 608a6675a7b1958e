# 5544: The environment that a module of import_on_workers sets comes too late for JAX or Matplotlib (from da10b4b0; works in b4ebbfcf)

State: fixed. Harm: wrong. Found by the tester `launches`, a model.

## How it showed

language.md says to use `import_on_workers` for a module that configures the environment. One sets `JAX_THREEFRY_PARTITIONABLE=0`, imports JAX, and turns on `jax_enable_x64`. The script's function calls it, and imports `jax.numpy` itself. The result is `ok` -1.0017, where the script and b4ebbfcf give -4.0868 (L8, U1). The case shows the same with `MPLBACKEND` and a font size. It showed in 3 of 3 runs, and both forms pass on b4ebbfcf. The control changes no option, and passes. So does a function of that module that is applied directly.

## Cause

By reading: `Opened.__init__` now calls `library_options.swap` before it loads the pickle, and that imports the library before the module can set its environment. Variables such as `JAX_PLATFORMS`, which are read at import, should suffer alike.

## Fix

The fix of 5472 had caused this. While a copy loads, a library gets its options only once the pickle itself has imported it.

## Test

`test_an_option_does_not_import_its_library_ahead_of_the_analysts_modules` in `tests/unit/executor/copies/test_settings.py`.

## Cost

None.
