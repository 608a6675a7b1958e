# 5154: A shift still raises on a rank that holds only one of two moving axes

State: open. Harm: stops. Found by the tester `connectors`, a model.

## How it showed

A window moves along x and z. Rank 1 holds only a profile along z. The same `shift` on both ranks raises there: "shift names the axis 'x'". simulations.md says that rank 0's shift counts. 4715 leaves this. It showed in every run, and the control passes.

## Cause

`check_shift` assumes that a rank with one moving axis knows all of them.

## Fix

None has landed.

## Test

`tests/known/cases/clients/shift_raises_on_a_rank_with_part_of_the_window.py`, as an expected failure.
