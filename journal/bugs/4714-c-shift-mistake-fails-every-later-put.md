# 4714: One wrong `tailrace_shift` fails every later put

State: fixed. Harm: stops. Found by the tester `clients`, a model.

## How it showed

One `tailrace_shift` with a wrong axis name returns 0, and then EVERY later `tailrace_put` fails (18 of 20), although the solver goes on to give the right name. No call takes the name back, and the run ends as `closed` with 2 results. The name is stored unchecked and passed to each put. The tester `outside` found it too.

## Cause

The name was stored unchecked, and each put then checked it. A distance of NaN did the same.

## Fix

`tailrace_shift` makes the bridge's own check, and stores only what has passed it.

## Test

`test_a_c_rank_keeps_its_shift_and_its_step_through_mistakes` in `tests/cluster/bridge/test_refused_puts.py`.

## Cost

None that was measured.
