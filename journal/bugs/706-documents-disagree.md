# 706: The documents disagree, and promise less than the design

State: open. Harm: promise. Found while the promises of 0.5.0 were listed.

## How it showed

The documents of 0.5.0 contradicted each other in 18 places, and promised less than the brief or the design in 19. For example, one page said that `close(timeout=None)` sets no limit, and another that a closing rank gives up after 600 s.

## Fix

None of its own: this round did not reach it. Other fixes rewrote the passages that they outdated, but the 37 places were not gone through again.

## Test

None. No test can tell whether two sentences agree.
