# 8041: Under a limit on threads, a lower job can keep a higher one's executor from loading

State: open. Harm: stops. Found by the reader of the journal, a model.

## How it showed

It never has. [4524](4524-process-limit-crashes-the-cluster.md) names it as what is left, from reading.

## Cause

Executors share the threads that `ulimit -u` leaves in the order in which they start. One that has to be replaced then finds none, whatever its priority.

## Fix

None was tried. A worker could end a lower executor to make room.

## Test

None. `ulimit -u` does not bind root, as whom the tests run, and an imitated limit would only show its own rule.
