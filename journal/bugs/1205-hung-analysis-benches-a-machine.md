# 1205: Beside a hung analysis, short pauses still bench a machine

State: fixed. Harm: lost. Found by the record tester.

## How it showed

As in [1202](1202-short-pauses-bench-a-machine.md), but an analysis of a lower priority was hanging. The second machine stayed benched, and the crash of the first lost all 187 accepted steps.

## Cause

The fix of 1202 let a term be as long as the oldest unfinished step had been in work, so that a slow step could end between two failovers. A hung step's age has no limit.

## Fix

The exception is gone. A silent worker that the second copies need is benched for 3 s, whatever is unfinished.

## Test

`test_a_hung_analysis_does_not_keep_a_paused_machine_on_the_bench` in `tests/simulated/placement/test_machines.py`, which fails without the fix. The case passes.

## Cost

If one of two machines falls silent again and again, a step that takes longer than the time between those faults starts afresh after each, and ends only once they stop.

## What did not work

Leaving out only suspended analyses was not built. Each failover starts the hung task again, so it need never be suspended, and a task that is merely slow would keep the machine out just the same.
