# 3528: On a busy machine, a hung analysis holds its equals back for over 25 s

State: fixed. Harm: promise. Found by `tests.promises.neighbours --cases hangs-beside`.

## How it showed

An analysis hung from its first step, beside an alert of the same priority. The check demands that the alert skips nothing from 25 s on.
In seven runs at a load of 50 to 90, the last skip came after 23.4 to about 27 s, and three of them failed. Nothing was lost. It is the same before and after the fix of bug 3581.

## Cause

A hung step is tried on another worker before its analysis is suspended, which takes about 10 s on each. The runs that failed were those whose first move came latest, after 14.5 s or more.
We suspect slow starts of executors, but did not trace that.

## Fix

A step that was moved for a hang may keep steps from its equals until 20 s after it was due: it had been put, and the steps before it were committed.
The scheduler sees that itself. So neither a slow start, nor a late report, nor a slow move adds to their wait.

## Test

`test_a_hung_analysis_costs_an_equal_no_step_after_25_seconds` in `tests/simulated/placement/test_capacity.py`. With a second start of 6 s, or two starts of 4 s, it fails without the fix.
The runs at a load of 50 to 90 were not repeated.

## Cost

An analysis that has left a sick machine, and has not finished its step 20 s after that was due, is suspended if others are skipping for it. It resumes when that step ends.

## What did not work

Counting 10 s from the move left the move's own delay in, and counting them from the first report of the hang left a slow first start in. Calling such a pipeline hung for all purposes was undone: a replacement would no longer have waited for its state.
