# 5231: A float32 `derivative` overflows before its mean, maximum or alert

State: fixed. Harm: wrong. Found by the tester `clients`, a model.

## How it showed

A float32 density near 1e25 changes by 1 to 3% in 0.1 fs, as in a laser's wake. On a cluster `derivative(n).mean()` was an `ok` NaN for 1e39, and `argmax` of its size was 0 for 2. The growth rate `(derivative(n) / n).max()` was infinite for 2.9e14, and an alert on it fired in all four cells, where none should. That breaks L9, A1 and A3: the manual says that a quotient which feeds a mean is in float64, and that extremes and alerts see float64 where float32 overflows. `order=2` of 1e19 over picoseconds is infinite too. The control writes the same quotient with lags.
It showed on every try, of two or more, and the control passes.

## Cause

Not traced. `derivative` seems to have no float64 twin, as a written quotient has.

## Fix

A derivative's quotient is arithmetic like any other. It had been kept out of the rule of precision on purpose, for speed, unless its operand was a product (`_is_arithmetic` in graph/ir/precision.py).

## Test

`test_a_derivative_beyond_float32_reaches_means_extremes_and_alerts` in `tests/unit/graph/test_precision.py`. Eleven analyses of derivatives that `b4ebbfcf` had kept went on after the upgrade, in one run by a script.

## Cost

In `evaluate` on eight steps of 16 MiB, the least CPU time of three runs went from 0.062 to 0.208 s for an alert on a derivative, from 0.32 to 0.55 s for its time average, and from 0.036 to 0.042 s for its mean. Its maximum, which Halden's job takes, stayed at 0.038 s.
