# 213: The truncated PCA is short after a noisy start

State: partly fixed. Harm: wrong. Found by the work on the PCA, whose journal admitted it; the answers' tester wrote the case.

## How it showed

After 40 steps of strong noise, four weak modes were 11% short at step 500. On slowly falling spectra, `error` was as little as 0.07 of the truth.

## Cause

The second is [bug 201](201-pca-error-depends-on-the-processor.md). In the first, the noise fills every row of the basis with a scatter that the weak modes need 150 steps to reach, and they are dropped until the trials have been worn down.

## Fix

`error` is now right: 10.4% for a true 10.7%, and from 0.37 to 1.5 times the truth on the slow spectra. The variances are as short as before. A larger `spare` is the remedy, as the manual says.

## Test

`test_error_shows_what_a_noisy_start_has_cost` in `tests/unit/analyses/test_analyses_pca.py`. `test_weak_modes_have_their_variances_after_a_noisy_start` is expected to fail.

## Cost

As for bug 201.

## What did not work

Thirty rules were tried in a float64 model, each on 10 fields of seven kinds. These are the medians of the worst variance's error.

| Rule for the trials | Noisy start | 1/i | 0.95^i, no spare |
|---|---|---|---|
| 4 trials that lose 0.2 of what is dropped (kept) | 13% | 0.07% | 10% |
| They lose all of it | 12% | 0.08% | 14% |
| They also fade with age | 13 to 15% | 0.07% | 12 to 17% |
| Those that the step did not feed lose much more | 12 to 14% | 0.07% | 11 to 12% |
| 12 trials at 0.5, eight of them taken from `spare` | 10% | 0.23% | 13% |
| 8 trials at 0.5, in 4 more rows | 7% | 0.07% | 8% |
| 12 trials at 0.5, in 8 more rows | 3.4% | 0.06% | 5% |

I first took the loss for unavoidable, since nothing tells the modes from the noise at step 40. That was wrong: a method that kept 24 rows there and everything afterwards would be only 1 to 3% short. But no rule in the same rows came near that.
The last row passes the case, for 16 more bytes a feature and a migration of the sketch's points. It was left out because it moves the limit and does not remove it: a method of bounded memory must drop a direction that is weaker than all it keeps, and
cannot know that the direction will lead later. I expect the loss to be back with more modes than trials, but did not measure that.
