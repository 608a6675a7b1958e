# 8035: Damage on all the ranks' links gives no result, and the status blames an overload

State: open. Harm: promise. Found by the tester of memory, a model.

## How it showed

With a flipped bit in each 500 kB, and pieces of 2 MB, no result came in 80 steps. The status said `overloaded`, and "check the links of its ranks, or read less". Only the column `damaged` showed the cause. Damage on the links to one worker of three cost one step.

## Cause

`client/status/diagnosis.py` gives its advice for a busy link, and nothing treats a rank as cut for damage. This was read in part.

## Fix

None was tried. A rank whose every try is damaged could be named, as a silent one is. Smaller pieces on a retry might also get through.

## Test

`tests/known/cases/damage_is_called_an_overload.py` is an expected failure.
