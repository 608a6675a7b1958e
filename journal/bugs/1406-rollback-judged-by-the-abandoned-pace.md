# 1406: A rollback is judged by the pace of the steps that it abandons

State: partly fixed. Harm: wrong. Found by the tester of the campaigns' fixes.

## How it showed

The time step collapsed after step 29 of 40, and a rollback to 30 went well. The link at 40 had no time, since it died or its recipe raised, and the next began at 35 or 45. That went on from the abandoned run. Version 0.5.0 was right.

## Cause

The fix of [1402](1402-rollback-taken-for-a-mistake.md) expected the rollback's first time at the collapsed pace, so the rollback was still doubted. The link without a time then made the wrong guess final, as in [1401](1401-empty-link-makes-a-guess-final.md).

## Fix

A first step is also believed if the clock leads to the run's first time at the run's own pace.

One case is left to the guess. A new phase counts from 0 with a clock that goes on, a link without any time begins at the old phase's last step number, and the next begins at yet another step. That run goes on from the old phase's state. The manual asks for a new directory for a new start.
`test_a_new_phase_outlasts_a_link_without_a_step` in `tests/unit/campaign/test_lineage.py` is expected to fail.

## Test

`test_a_rollback_is_believed_though_the_time_step_had_collapsed_just_after_its_checkpoint` in `tests/unit/campaign/test_lineage.py`.

## Cost

None that was measured.

## What did not work

Nothing else was tried.
