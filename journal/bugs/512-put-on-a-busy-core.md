# 512: `put` overruns on a core that it shares with many busy processes

State: a limit, which the manual states. Harm: promise. Found by the record tester.

## How it showed

With 60 busy processes on its core, a put of 150 MB took 0.24 to 0.36 s.

## Cause

The copy alone needs about 10 ms of a core, and the rank gets a sixtieth of one. A thread that lacks a core also looks like one that lacks the GIL, so `put` may wait for it, though never past three quarters of `put_timeout`.

## Fix

None. The kernel's share has none.

## Test

None, since it is a limit.

## What did not work

Telling the two apart by the thread's time in the run queue was considered, and not built. A thread that waits for the GIL wakes every 5 ms, so on a busy core it queues as well.
A solver that holds the GIL there would get no catching up, and its steps would not leave.
