# 8006: A forgotten `first_step` erases the last state of a chain

State: fixed. Harm: lost. Found by the tester of memory, a model.

## How it showed

With large states, no marks and no directory, one step of a mistaken run left the corrected run without steps 10 to 19.

## Cause

An unmarked end was owed no place, so the only one stayed with the restart before it.

## Fix

If a simulation marks no checkpoint, the end of its line counts as one. See [places-for-states.md](../places-for-states.md#the-disks-rule).

## Test

`test_no_number_of_mistaken_runs_pushes_out_the_end_of_a_chain_that_marks_nothing` in `tests/unit/campaign/test_side_states.py`.

## Cost

Trials from step 0 now hold places until they are saved or forgotten. The sixth is told that it has none, or the second if the states are large.
