# 213: The truncated PCA is short after a noisy start

State: open. Harm: wrong. Found by the work on the PCA, whose journal admitted it; the answers' tester wrote the case.

## How it showed

After 40 steps of strong noise, four weak modes were 11% short at step 500. On slowly falling spectra, `error` was as little as 0.07 of the truth.

## Cause

The second is [bug 201](201-pca-error-depends-on-the-processor.md). In the first, the noise fills every row of the basis with a scatter that the weak modes need 150 steps to reach, and they are dropped until the trials have been worn down.

## Fix

`error` is now right: 10.4% for a true 10.7%, and from 0.37 to 1.5 times the truth on the slow spectra. The variances are as short as before. A `spare` of about as many as the noisy steps is the remedy: with 32 for 40 steps they were still 9% short.

No method of bounded memory can have the true variances of every run. Let a run begin with n orthogonal steps of scatter 1 each, and
then add a scatter of 1 along some direction. The leading scatter is 2 if that direction lies in the span of the first n steps, and 1 if it
is orthogonal to them. To be within a few percent in both cases, the state must answer that for every direction, and so must describe the
span. That takes about n fields, whatever n is. With fewer, two beginnings have the same state, and the same later step needs different
answers. So the method must either keep the whole run or publish an estimate with its error, as it does.

## Second opinion

The work on campaigns checked the argument, on paper, and it holds. It needs only that the state is smaller than the run, which the bound on the workers' memory demands. The value says what it is through `error`, and `dropped` shows that directions were left out.

## Test

`test_error_shows_what_a_noisy_start_has_cost` in `tests/unit/analyses/test_analyses_pca.py`.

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
cannot know that the direction will lead later. The real code confirmed that, on two fields each:

| Noisy steps, modes | 4 trials (kept) | 12 trials in 8 more rows |
|---|---|---|
| 40, 4 | 11 to 13% | 3% |
| 80, 4 | 10 to 13% | 6 to 7% |
| 160, 4 | 9 to 10% | 8 to 9% |
| 80, 16 | 15 to 19% | 14 to 17% |

Adding the estimated shortfall to the variances was rejected. On those fields the estimate was from 0.5 to 1.6 times the truth, so about half of the
error would stay, with an unknown sign and no estimate of its own.

## The expected failure

The proof above stands, so the bug stays open. `test_weak_modes_after_a_noisy_start_have_their_variances`, beside the test of `error`, asks for variances within 5% and is expected to fail.
