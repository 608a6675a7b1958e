# 4804: Unit si overflows single precision

State: fixed. Harm: wrong. Found by the tester `outside`, a model.

## How it showed

Masses of 1e-5 in units of 1.989e40 kg were infinite.

## Cause

`unitSI` was applied in the stored type, float32.

## Fix

A component whose `unitSI` is not 1 is float64, in `replay` and in the engine, which share the rule.

## Test

`test_single_precision_is_scaled_beyond_its_range` in `tests/unit/client/test_saved_openpmd.py`.

## Cost

Such a field takes twice the bytes on the rank and on the wire, and its type changes, so a saved state of it may start afresh. That was not timed. WarpX writes SI units, and is not affected.

## What else was tried or weighed

Keeping float32 for units between 1e-19 and 1e19 would have spared most codes. But a density of 1e33 per cubic centimetre overflows with a unit of only 1e6, and the type must be declared before any value is seen.
