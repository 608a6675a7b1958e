# 4804: Unit si overflows single precision

State: open. Harm: wrong. Found by the tester `outside`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

`unitSI` is applied in float32: masses of 1e-5 in units of 1.989e40 kg are infinite for 1.989e35 (datasets/openpmd_standard.py:94,103).

## Fix

None has landed.

## Test

`tests/known/cases/outside/unit_si_overflows_single_precision.py`, as an expected failure.
