# 5271: With one `@numba.njit(SIGNATURE)` in a recipe, a redistribution or a restart on other blocks resets every state

State: fixed. Harm: lost. Found by the tester `operator`, a model.

## How it showed

There is no fault and no edit. One analysis calls a function under `@numba.njit("float64(float64)")`. A plain `time_average(u)` beside it starts afresh when the blocks change: 7.0 since step 5, for 4.5 since step 0 (G7, X3, K1). Its `reason` falsely says that the state has values for each block. It showed at a restart, and with the argument `leg` at a redistribution. The control, whose function has no signature, passes.

The same function makes the upgrade from `b4ebbfcf` lose other, unchanged states, whose functions use a list, a DataFrame, `np.vectorize` or `singledispatch` (U2). That showed in three of three setups: 5 since step 5, for 10 since step 0. `upgrade_loses_states_beside_a_signature.py` shows it, and needs `PYTHON_070`. Its control passes too.

## Cause

The recipe's copy cannot be opened twice in one process. `_reduce_dispatcher` (executor/copies/jitted.py) puts one `uuid` into the pickle, so the second load gets the first one's dispatcher, and `_compile_only` raises "compilation disabled". A traceback showed that. `Recognition._tried` and `decompositions.by_block` (campaign/identity) swallow the error, so no earlier way is tried, and no state is shown to fit the new blocks.

## Fix

Each opening of a copy gives Numba a new `uuid`, where the copy used to have one for all.

## Test

`test_a_function_with_a_signature_for_numba_can_be_opened_twice` in `tests/unit/campaign/test_identity.py`.

## Cost

Numba compiles such a function each time that a process opens its copy.
