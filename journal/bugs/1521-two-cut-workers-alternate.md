# 1521: Two workers that are cut off take turns on the bench without end

State: open. Harm: stops. Found by the tester of the final fixes. The fix of [1472](1472-benched-beside-a-small-machine.md) caused it, and stays, since that bug lost data.

## How it showed

One machine had two workers, a second was too small for the copies, and two more had one worker each. Those two were cut off from the other workers for good, 8 s apart, but still reached the scheduler and the ranks.
There were 33 epochs in 75 s, and 249 of 255 steps were accepted. Before the fix there were 14, ever more rarely, and 255 of 256. With only one cut, terms grew as they should.

## Cause

`shorten_terms_beside` also shortens the terms of the last epoch's spare workers. So each eviction of one resets the other's term to 3 s.

## Fix

None yet. Shortening only a term that began in silence, or each term only once, is untried.

## Test

None yet. It was found too late for one.
