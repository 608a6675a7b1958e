# 11052: At a second pause, the engine holds the code for a slow analysis without state

State: fixed. Harm: promise. Found by the tester of clients, a model.

## How it showed

An `apply` without state took 4 s a step, and the outputs paused twice in a row. The output after the second pause held the program for 23.7 s. Stock WarpX took 58 s in place of 18.

## Cause

The rule of [9601](9601-engine-skips-the-outputs-after-a-pause.md) gives a new leg `FirstWait` if the present leg has no backlog. A job without state starts in the second leg while the first still drains, and had nothing to do there. But its third leg waits for the first.

## Fix

The schedule says whether steps of an earlier leg are still being analysed, and the engine counts those as a backlog. In the tester's script no output after the first now takes over 0.2 s. WarpX was not run again.

## Test

`test_and_at_a_later_pause_while_an_analysis_without_state_is_a_leg_behind` in `tests/cluster/engine/test_engine_waits.py`.

## Cost

The outputs after further pauses are skipped until the backlog is done, as they are for an analysis with state. The engine's ranks get one more schedule when it ends. Other ranks are not told, since they have no use for it.

## What did not work

Taking a skipped step for a backlog was rejected on paper. If every output follows a pause, one skip would then cost all later outputs.
