# 5161: After a redistribution or restart, a lag takes an older step for the one that failed

State: fixed. Harm: wrong. Found by the tester `redistribution`, a model.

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

The inference was right. A state's coverage now lists the steps after its last one that failed or were lost. So they go wherever the state goes: into checkpoints, legs, replacements and files (format 6), and a rollback forgets them.
A resumed lag counts them as it would have within one job. One such step leaves a hole. After two it has forgotten its values, so no more than two are listed.

Earlier formats do not say why a state has stayed the same up to its checkpoint. If a step of the analysis lies between the two, the lags fill up again, and a scan names that gap.

## Test

`tests/cluster/campaign/test_lags_at_borders.py` has a redistribution under a recipe and a dict, a saved state, a run in which every step fails, a rollback, and an earlier format.

## Cost

At the first restart after the upgrade, a lag warms up if the last step before the checkpoint was merely skipped.

## What did not work

Two simpler rules were rejected on paper. Warming up after any unused step at a border would cost a step at most redistributions under overload.
Appending a hole to each resumed history would also have changed a capture's remembered condition, which is stored as a lag.

## What it broke

Each retained result grew by two bytes, so a day of numbers no longer fitted in its room, and `test_a_day_of_numbers_fits_in_a_thirtieth_of_the_room_of_a_2_gb_worker` failed. A page of results now keeps only what readers use of each watermark.
