# 8018: A false `elementwise=True` passes the sample

State: open. Harm: wrong. Found by the tester who read the journal, a model.

## How it showed

A function that looks at other elements only for some values passes both the trial on made-up numbers and the check of each tile's extremes, which also allows a thousandth of the largest result. Its answer then depends on how the array is cut, so a slice or a lag can differ from the whole step.

## Cause

The claim is only sampled.

## Fix

None. No number of calls short of one for each element can confirm the claim: for any elements that a check leaves out, there is a function that is elementwise on all others and not on those.

## Test

`test_a_function_that_looks_at_other_elements_only_for_some_values_is_refused_or_right` in `tests/unit/graph/test_mistakes.py` is expected to fail.

## Cost

None.

## What did not work

Calling the function on each element alone would be exact. For `np.where(x > 0.5, np.sqrt(x), 0)` on a million values, that took 3.2 s in place of 0.04 s (one run), so it would cost the steps of every honest function.
Carrying each such function's lags, as is done for one that draws noise, was [tried before](6301-elementwise-noise-that-no-trial-shows.md), and the lags that earlier releases saved then did not resume. The lag would equal its step, but both would still depend on the ranks' blocks.
