# 8607: A slow analysis stalls the simulation at a pause in its outputs

State: fixed. Harm: promise. Found by the tester of clients and connectors, a model.

## How it showed

With an analysis of 3 s a step, the step in which an unread array went missing took 25.7 s. A pause in the outputs made WarpX seven times slower.

## Cause

Every new leg had `FirstWait`, even one that the engine had begun by itself, and a leg's states wait for the backlog.

## Fix

Only a run's first step and one at `RedistributeInterval` have `FirstWait`. Any other has `StepWait`, and so has an irregular last output. Since [9601](9601-engine-skips-the-outputs-after-a-pause.md), a leg's first step has `FirstWait` again if there is no backlog.

## Test

`test_the_program_goes_on_while_an_analysis_is_behind` in `tests/cluster/engine/test_engine_waits.py`.

## Cost

Without `StepWait`, while an analysis is behind, the first output after a pause is skipped, and later ones too until the states have caught up.
conda-forge's WarpX ran 150 iterations beside an analysis with a state that took 3 s a step, on a busy machine, three times each way in turns. It took 3.9, 3.8 and 3.9 s with `intervals = 10`, and 3.4, 3.8 and 4.4 s with `0:60:10,90::10`. All seven outputs after the pause were skipped, since the run ended before the analysis had caught up.

## What did not work

A pause without a leg was weighed. The ranks have voted for its steps, so those would be `lost`.
