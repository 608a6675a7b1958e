# 5168: Under `--keep`, a sliced state starts afresh at a redistribution

State: fixed. Harm: lost. Found by the tester `redistribution`, a model.

## How it showed

A recipe under `--keep` publishes one element of a running sum, and has a slow analysis beside it. The ranks redistribute to larger blocks. There is no fault.
At some redistributions the sum starts afresh, "since only a part of its state was kept, and it now needs other parts": 1 at step 39, for 40 (G7, X3).

It is a race. The case showed it in 2 of 2 runs, in legs 1 and 13. The control, without `--keep`, passed 30 legs. Variants without the slow neighbour seldom showed it.
It also showed in the recorder's log in 2 of 5 random runs, up to three times in one, and never for a dict or for a recipe without `--keep` beside it.

## Cause

A copy of the code with added logging showed this. The directory lists a state from the middle of the old leg. The compiler takes that for the likeliest origin (`origins.possible`), since a running pipeline's stand-in has only its first step as its version.
Reading that state's folder then raises `FileNotFoundError`, presumably since the recorder has saved a later state meanwhile, and removed it.
`_old_states` in campaign/helper_tasks.py suppresses that and tries no other state, so the analysis is compiled on the new blocks. The scheduler then finds the held state unfit.

## Fix

If a state's folder is gone, the compiler takes it off the list and asks for the next likeliest origin.

## Test

`test_a_state_that_a_save_has_just_dropped_hides_no_other_from_the_compiler` in `tests/unit/campaign/test_failing_reads.py`.

## Cost

None.
