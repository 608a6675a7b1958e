# 705: One test failed once, and two need more than a third of a core

State: open. Harm: promise. Found by CI, and by the developers of 0.5.0.

## How it showed

`test_a_job_that_is_behind_and_not_lower_is_named_for_the_skips[equal]` in `tests/promises/short/test_sharing.py` failed CI once.
With nine tests at a time on 3 cores, the real-process tests of the scheduler's traffic and of 64 ranks fail. See [the earlier account](../steady-tests.md).

## Cause

That of the single failure is not known, and was only guessed at.

## Fix

None. This round did not reach it.

## Test

None is marked. The bug is in those tests' steadiness, and no way is known to make the first fail again.
