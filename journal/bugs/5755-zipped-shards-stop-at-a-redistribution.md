# 5755: Zipped shards still stop at the first redistribution if their reader keeps up

State: fixed. Harm: stops. Found by the tester `borders`, a model.

## How it showed

T1, T2, X4, C5. No fault. One program zips the two shards of a stream, as streams.md does, and has read steps 0 to 2 when the rank redistributes. It gets none of the next steps, and the rank's `wait_for_analysis` takes 30 s. With `timeout=`, the loop raises "still waiting for stream 'h' to go on after a redistribution".
So 4127 is not fixed. It was closed after one passing run, with no test, and the test of 5603 reads only one step.
It showed in 6 of 6 runs, of three scripts. The control, with a thread for each shard, passes. It is no regression: f548b603 does the same, and on b4ebbfcf the reader stops too, but the rank does not wait.
In a longer run, the reader got nothing during 50 more steps, and all 50 as `skipped` once the run had ended.

## Cause

From reading: the next leg's job is made once every reader has said that it has finished the last. A reader says so only inside its own `next` (`_Steps._await_end`, client/captures/stream.py). The first shard does, and waits in `next_part`, so the program never calls the second.
`Subscription._confirm` knows the first unread step, and could report the end in the background.

## Fix

The reading was right. Each `Hold`, which a reader renews in the background, now names the last job that has no step left for it. The program need not come back to `next` for that.

## Test

`test_zipped_shards_that_keep_up_go_on_in_each_leg` in `tests/cluster/client/test_legs.py`, which also has a leg without steps.

## Cost

For zipped shards, the next leg's job waits for that renewal.
