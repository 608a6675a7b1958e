# 5463: The upgrade resets a state whose recipe sets a library's option, though its values are the same

State: fixed. Harm: lost. Found by the tester `recipes`, a model.

## How it showed

One function lies in a module of `import_on_workers` that sets the precision of `decimal`, as b4ebbfcf's manual advises. Another uses xarray after `set_options(arithmetic_join="exact")`. Both give 1 at each step in both releases. After the upgrade from b4ebbfcf both start afresh, "since its definition has changed": 3 since step 3, for 6 since step 0 (K4, K7). It showed in both of two setups, and the control with the defaults passes. The entry of 4613 admits only states that had been computed with another precision.

## Cause

By reading: `Definitions` adds `library_options.of_arithmetic` in every way of digesting, also in those of formats 2 to 4.

## Fix

Options count only in the present way of digesting, since no earlier release counted them.

## Test

The tester's case, which needs b4ebbfcf, and `test_a_precision_counts_in_no_digest_of_an_earlier_release` in `tests/unit/executor/copies/test_settings.py`.

## Cost

A state that an earlier release computed with the default in place of the script's option goes on too. The changelog says to distrust it, and how to start afresh.

## What did not work

Resetting only those states was rejected on paper. The old workers had the option if an installed package, a module of `import_on_workers` or the function itself set it, and no state records that. A wrong guess would lose a right state.
