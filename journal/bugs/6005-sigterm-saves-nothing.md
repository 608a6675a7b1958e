# 6005: The recorder saves nothing on SIGTERM

State: fixed. Harm: lost. Found by a study of faults in 0.7.0, by a model.

## How it showed

The analysis allocation got SIGTERM 15 s before its end, while the simulation ran on. The workers went on accepting and analysing steps, and 76 of those dropped out of the state.

## Cause

The recorder took SIGTERM for Ctrl-C, and workers that all retire went on as if a successor were sure to come.

## Fix

The cluster offers no step while all of its workers retire, and the recorder saves until the open steps are done. See [the end of an allocation](../sigterm.md).

## Test

`tests/cluster/campaign/test_sigterm.py`, and `test_all_workers_finish_the_open_steps_and_take_no_more_until_a_new_one_comes` in the simulator.

## Cost

Whoever retires all workers before a new one has joined now has steps skipped in between.
