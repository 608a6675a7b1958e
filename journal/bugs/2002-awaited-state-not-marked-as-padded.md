# 2002: The state of a hung analysis is padded without the mark

State: fixed. Harm: wrong. Found by the developer of saved states, who read the code. It was shown with the scheduler's functions alone, and not on a cluster.

## How it showed

An analysis with a partial state hangs in one run, and the next run, on larger blocks, waits for that state. Its signature then passed for one without blanks, so an edit to a row that was never kept went on.

## Cause

The mark came from the state that the analysis could fall back on, and not from the one that it awaited.

## Fix

Awaiting a state marks the signature as taking it up does.

## Test

`test_the_state_that_a_hung_analysis_hands_on_to_other_blocks_is_marked_as_padded` in `tests/unit/campaign/test_partial_states.py`.

## Cost

None that was measured.

## Since then

Padding has been [removed](../partial-states.md), and with it this fix and those of its tests that looked at blanks.
