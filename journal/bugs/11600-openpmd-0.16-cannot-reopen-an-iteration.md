# 11600: With openpmd-api 0.16, a series of several iterations cannot be read

State: fixed. Harm: stops. Found by a developer, a model, while trying the fix of [11403](11403-unwritten-cells-in-hdf5-are-zeros.md) on the oldest version that was allowed.

## How it showed

With openpmd-api 0.16.1, `open_arrays` fails with "Detected illegal access to iteration that has been closed previously". 16 of the 27 tests in `tests/unit/client/test_saved_openpmd.py` failed.

## Cause

The reader keeps one iteration open at a time, and opens each again when it reads the values. Version 0.16 cannot open a closed iteration again, yet the `files` extra allowed it.

## Fix

The extra asks for 0.17.1, the version that the tests run on.

## Test

There is none, since the suite runs only on the locked versions. The oldest allowed versions of the extra's other libraries were not tried.
