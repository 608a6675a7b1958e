# 6241: A replacement just after a redistribution drops a partial state

State: fixed. Harm: lost. Found by [the generator](../one-generator.md).

## How it showed

A recipe's first leg had no analysed step. The ranks redistributed to larger blocks, and the same recipe was submitted again as a replacement. An analysis that publishes a slice of its state then started afresh at the takeover,
and so lost the 20 steps that the old job had used meanwhile. Its `reason` said that it now needed other parts of its state.

## Cause

The two recipes were compiled for the leg side by side. The old one keeps the blocks of its first leg, and so made a state that did not fill the new ones.
The replacement is compiled to fit the states and programs that exist, and there was none yet.

## Fix

A replacement is compiled for a leg only once its incumbent has been (`compilers.duties`). It could not start before that anyway.

## Test

`test_a_partial_state_goes_on_in_a_replacement_that_was_compiled_before_its_first_step` in `tests/simulated/jobs/test_borders.py`.

## Cost

A replacement that meets a redistribution takes over later by the time of its incumbent's compile. That only repeats the kept calls, but if it hangs on every worker, the old job has to be cancelled.
