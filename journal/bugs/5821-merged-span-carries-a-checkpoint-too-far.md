# 5821: A merged span carries an old checkpoint's state over steps that it lacks

State: fixed. Harm: wrong. Found by the fixer `rests`, a model, from a lead.

## How it showed

An analysis takes in steps 0 to 9, with a checkpoint before step 5, and is left out of the next leg, of steps 10 to 19. After 48 more legs, `chains.over_gaps` says that the checkpoint's state stayed the same until step 20. From reading, a restart could then take it without saying that it lacks steps.
This was shown on the functions alone, and not on real processes.

## Cause

`spans._merged` gave the last span's `left_out` to the whole merged range.

## Fix

A merged span leaves out only the analyses that sat out all of its parts. A part without a program counts for every analysis.

## Test

`tests/unit/scheduler/test_merged_spans.py`. Three of its six cases fail without the fix.

## Cost

None is known. The last state of a leg has been carried over its gap, and kept so, long before that span is merged.
