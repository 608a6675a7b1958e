# 8801: `spectrum` doubles its last frequency for some lengths

State: fixed. Harm: wrong. Found by the tester who came from outside the project, a model.

## How it showed

With `length=196` the density at the Nyquist frequency was twice SciPy's. About a tenth of all even lengths did that, but no power of two.

## Cause

The bins with a mirror image were those whose frequency is below 0.5, and `rfftfreq(196)[-1]` is a rounding below that.

## Fix

The bin's number decides. A search of `analyses/`, `graph/` and `executor/` for other uses of `fftfreq` and `linspace`, and for comparisons with 0.5, found no other such decision.

## Test

`test_the_last_frequency_of_an_even_length_has_no_mirror_image` in `tests/unit/analyses/test_time_statistics.py`.

## Cost

None. The weights are no part of the state, so a resumed spectrum is right at once.
