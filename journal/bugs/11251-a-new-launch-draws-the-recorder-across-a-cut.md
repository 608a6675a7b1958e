# 11251: A recorder hands over to one that has already left

State: fixed. Harm: lost. Found by [the last tester of the operator's tools](../testers/0.9-t-operator.md), a model.

## How it showed

A member went on behind a cut, crashed, and was launched again on the other side within 2 s. A time limit then lost its last state, in two of two runs. All rows and the last checkpoint were on disk.

## Cause

The home had followed the cluster behind the cut ([10600](10600-a-cut-off-machine-stays-home.md)), and the new launch's request moved it back. A recorder leaves only once the new home has started its successor.
But that machine's file still listed its first recorder, which had handed over before.

## Fix

A process that has been retired no longer counts as started.

## Test

`test_a_recorder_that_has_handed_over_does_not_pass_for_its_successors_successor` in `tests/unit/pool/test_processes.py`.
A case on a real network, with the new launch 3 s before the crash, lost over 40 steps from the state in two of two runs before the fix, and none in two after it. The tester's own script was not run again.

## Wrong guesses, and a lead

I first blamed the move of the home itself. But with the first home behind the cut, the home moved too, and four of four runs lost nothing.
A recorder that was killed, and not retired, stays listed until its machine next writes that file. That could mislead in the same way, and was not tried.
