# 5161: After a redistribution or restart, a lag takes an older step for the one that failed

State: open. Harm: wrong. Found by the tester `redistribution`, a model.

## How it showed

language.md#time says that a step which failed or was lost counts, and that a lag which lacks its value is `warmup`. G7 and X3 say that lags go on as if nothing had happened.
But if the last step before `redistribute` or a restart fails, the next step's `x.lag(1)` is the value of two steps before. `x - x.lag(1)` of a ramp is 2 where every true value is 1, as `ok` and with no `reason`.
It repeated in 2 of 2 runs of the case, and with its argument `restart`. The control, without a border, gives `warmup`. The last release fails the case too.

Other scripts showed the same for dicts, and for `lost` steps: one that a rank gave up, and a run's last step, which one rank had not put. After two such steps the difference was 3.
`lag(2)` was wrong for two steps, and a scan of the difference took the wrong value in. Windows warm up as they should, and so does a lag if a used step lies between the failed one and the border.

## Cause

This is inferred from the results. A failed step makes no state, so the next leg or run resumes the carried lags from the state before it.
Nothing tells the new pipeline that the steps between that state and the border failed, so it reaches across them as across skipped ones (`_resume` in campaign/helper_tasks.py, and `Watermark`, which keeps no such count).

## Fix

None has landed.

## Test

`tests/known/cases/leads/lag_passes_over_a_failed_step_at_a_border.py`, as an expected failure.
