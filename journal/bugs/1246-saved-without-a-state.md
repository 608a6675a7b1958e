# 1246: A checkpoint is called saved although a state is missing

State: fixed. Harm: promise. Found by the operations tester.

## How it showed

The recorder was paused for 5 s at a time, beside an analysis that was over two checkpoints behind. It said "Saved the states" of 14 checkpoints that lacked a state.

## Cause

The workers keep an analysis' last two checkpoints, so the fast one's was gone when the slow one reached it. The message did not look at what had been saved.
Also, an analysis that had skipped a checkpoint's step was saved with its latest state, which was right for that checkpoint but not marked so. The next save deleted it.

## Fix

After the save the recorder reads the list of states. If an analysis has passed the checkpoint and has no state for it, it warns and names the analysis, in place of the message.
A state that is right for another analysis' checkpoint is kept as one.

## Test

`test_a_checkpoint_is_not_called_saved_if_a_state_had_gone_by_then` in `tests/cluster/campaign/test_batch_jobs.py`, and `test_a_state_that_serves_another_analysis_checkpoint_stays_once_its_line_has_gone_on` in `tests/unit/campaign/test_campaign_states.py`.

## Cost

One more read of `states.json` for each checkpoint. A recorder that is held up for two checkpoints still cannot save them, and now says so.

## What did not work

The warning alone left two false messages in the tester's case, which showed the second cause. With both fixes, two runs had none.
