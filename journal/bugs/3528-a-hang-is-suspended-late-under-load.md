# 3528: On a busy machine, a hung analysis holds its equals back for over 25 s

State: open. Harm: promise. Found by `tests.promises.neighbours --cases hangs-beside`.

## How it showed

An analysis hung from its first step, beside an alert of the same priority. The check demands that the alert skips nothing from 25 s on.
In seven runs at a load of 50 to 90, the last skip came after 23.4 to about 27 s, and three of them failed. Nothing was lost. It is the same before and after the fix of bug 3581.

## Cause

A hung step is tried on another worker before its analysis is suspended, which takes about 10 s on each. The runs that failed were those whose first move came latest, after 14.5 s or more.
We suspect slow starts of executors, but did not trace that.

## Test

`test_a_hung_analysis_costs_an_equal_no_step_after_25_seconds` in `tests/simulated/placement/test_capacity.py` is an expected failure if each worker takes 4 s to begin the task, and passes if it begins at once.
So slow starts are enough to cause this. That does not prove that they caused it in those runs.
