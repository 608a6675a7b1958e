# 8025: A late recipe of the top priority may still skip accepted steps after a cut

State: open. Harm: promise. Found by the reader of the journal, a model.

## How it showed

It never has. It is what [7200](7200-late-alert-skips-accepted-steps.md) says is left, from reading.

## Cause

A recipe that has no room for all the promised steps may be offered earlier ones singly, as room comes free. A cut of the ranks at that time could leave a gap after its first result.

## Fix

None was tried.

## Test

None. The author of 7200 found no story that shows it, and no further one was tried.
