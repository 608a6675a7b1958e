# 1291: The simulated campaign's check rejects a true remark

State: fixed. Harm: promise, in a check only. Found by the campaigns' developer, in seed 26 of `tests.simulated.campaign`.

## How it showed

Seed 26 failed at commit fde7838. Later commits draw other events for that seed, and pass.

## Cause

The ranks were killed just after they had put step 151 as a checkpoint, and the cluster never heard of that step. The restart at 152 went on from the state after step 147, which had every step that was used.
It said that the steps between were left out, and its lags warmed up again. The manual says so, and the cluster cannot know that the step was skipped. The check allowed such a remark only after an edit.

## Fix

The check notes a killed run's last steps that no result covers, and asserts that no rank had heard `accepted` for them. For a restart just after one, it allows that remark, and expects the lags to warm up again. Every value must still be exact.

## Test

With the new check, seed 26 passes at that commit. The planted bugs in `tests/simulated/jobs/test_campaigns.py` are still found.

## Cost

None.

## What did not work

Allowing the remark alone was not enough, since the model of the lags then disagreed.
The first version took any step after the last result for such a step, and let two analyses go on from any older state after it. A reader of the test changes found that too loose.
