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

## A later look

The kernel compares the user's count of threads with the limit of the *calling* process. So each lower priority's executors could be given a lower soft `RLIMIT_NPROC`, and could then never take the last threads, on any worker of the machine.
That needs no killing, but it needs a guess at how many to keep. It was not built, since it could not be tried: a run as an unprivileged user was refused, because that user may not run this machine's Python.
