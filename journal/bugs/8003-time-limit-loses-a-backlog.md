# 8003: At a time limit a backlog or a growing capture is lost

State: partly fixed. Harm: lost. Found by the tester of the feed and of SIGTERM, a model.

## How it showed

A capture that still waited for steps was lost if the kill came before the simulation had put the offered steps, or if the recorder had no signal. A backlog of rows or states was saved only as far as the kill allowed.

## Cause

A capture was written once, when it was whole or could get no further step.

## Fix

While all workers retire, each growing capture is saved with the steps that it has, under a name with `.unfinished`. A later copy or the whole capture replaces it. The backlog of rows is now seconds long ([8047](8047-recorder-falls-behind.md)).

No rule saves more than the disk takes before the kill, since the workers have the only copies. Only a longer warning helps with that.

## Why the rest has no fix

The kill comes at a moment that no process knows, and the disk may take any time. So a step is safe from it only if it was on disk before it was accepted.
Refusing steps until then would write every step's state, which the design rules out, and would hold the analysis to the disk's pace. That was not built.
What can be refused is refused already: no step is offered once all workers retire, and an analysis waits for a recorder that is too far behind.

## Test

`test_a_growing_capture_is_on_disk_while_steps_are_open_and_the_recorder_has_no_signal` in `tests/cluster/campaign/test_sigterm.py`.
The rest has no expected failure, since no program could pass one: a kill can always come before a write ends.

## Cost

At a time limit a growing capture may be written up to three more times, beside the states.

## What did not work

Cutting the capture short for good, without the recorder's own signal, was rejected on paper. A new worker may still join, and the capture would then lack steps that it could have had.
