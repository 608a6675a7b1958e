# 703: The judge stops looking after a loss or missed results

State: fixed. Harm: promise. Found by the review of the checks.

## How it showed

A `lost` step counted only if every rank had been told `accepted`. After one, a state could restart without a word. After `ResultsMissed`, no value was checked.

## Cause

Each was the simplest rule that let honest records pass.

## Fix

A loss counts if all the ranks that its analysis needs were told `accepted`. After a loss, the value must be that of the history which `since` claims, and a restart needs a reason.
Over missed results the judge goes on from the ranks' verdicts. Where those leave open whether the analysis used a step, it keeps both histories until a value rules one out, and gives up only beyond 256.

## Test

`test_a_step_that_all_of_an_analysis_ranks_delivered_may_not_be_lost`, `test_a_state_that_restarts_after_a_loss_must_say_so` and `test_the_values_after_missed_results_are_checked` in `tests/unit/test_checker.py` each plant such a fault.

## Cost

None.

## What did not work

Nothing was tried in vain.
