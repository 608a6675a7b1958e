# 1772: A child of `multiprocessing` closes its bridge under its solver's thread

State: fixed. Harm: stops. Found by the tester of the new fixes to analysts' code, in the fix of 1631.

## How it showed

A rank's target started the solver's thread and returned. Every `put` then raised, and the run showed as cleanly closed. A last `put` in a spawned rank's own exit handler failed too.

## Cause

The finalizer of [1631](1631-multiprocessing-rank-is-not-closed.md) runs before the child waits for its threads, and before `atexit`.

## Fix

In a spawned child it only notes the error, and `atexit` closes as before. In a forked one it first waits for the threads.

## Test

The case with a thread in the test of 1631.

## Cost

None that was measured.

## What did not work

Joining each thread was rejected on paper. An idle thread pool ends only through Python's own shutdown.
