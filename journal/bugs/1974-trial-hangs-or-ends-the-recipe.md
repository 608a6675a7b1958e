# 1974: A trial on random blocks hangs or ends the recipe

State: fixed. Harm: stops. Found by the tester of the fixes to partial states. The first fix of [2001](2001-blanks-mixed-into-a-block.md) caused it, so no release has it.

## How it showed

After a restart on other ranks, a solver that never converges on negative numbers kept the whole recipe `starting`. One that exits on a negative density had it refused.

## Cause

The trial called the analyst's function on numbers that the simulation never makes.

## Fix

That trial was removed, as 2001 tells. The tester's case passes.

## Test

`test_a_function_of_blocks_that_takes_in_no_blank_goes_on_from_0_5_0` in `tests/unit/campaign/test_partial_states.py` has a function that exits on them.
