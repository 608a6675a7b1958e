# 11205: The status says that one worker is left, although several serve

State: fixed. Harm: promise. Found by seed 1811033 of the `maintenance` scenario, at `586bbbab`.

## How it showed

The seed failed with `saved`: "only machine0 has" the pieces of a hung analysis. Nothing was lost.

One worker was left with the backlogs of two runs, and a smaller one joined. It had room for 1,399 bytes, and the held and admitted steps with their state took 1,536. So the plan rightly kept the one copy, and made a second 0.6 s later, when that fitted.
But meanwhile the status said "one worker is left, so state and results have one copy". An operator who had just added a worker would not learn that it is too small.

## Cause

`degradation_of` took any worker that is its own standby for the last one.

The check had a gap too. [11202](11202-the-check-of-machines-forgets-coming-steps.md) sized the coming steps by the pieces that were held just then, and the second run had none.

## Fix

With several workers, the status says that the others have too little memory. `LastCopies` remembers the sizes of earlier pieces.

## Test

The cases with one worker, and with no held step, of `test_copies_stay_together_if_another_machine_lacks_room_only_for_the_coming_steps` in `tests/simulated/placement/test_machines.py`. Both failed before. The seed passes too.
