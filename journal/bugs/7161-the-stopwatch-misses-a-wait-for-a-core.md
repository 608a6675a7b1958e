# 7161: The checker's stopwatch misses a put's wait for a core

State: fixed. Harm: promise. Found by the author of the excuses, and traced by the tester of suspicion and priorities.

## How it showed

On two overfull cores, `test_saved.py` failed with a put of 0.245 s, of which "0.000 s" lacked a core. Two further tests there had four such puts, of 0.24 to 0.30 s.
Around the longest, the caller ran for 2 ms and was queued for 372 ms. The bridge's thread ran for 11 ms and was queued for 528 ms.

## Cause

The stopwatch takes its own time off the measured wait, in case the wait fell there. It read the kernel's count through Python's files, which give the GIL away.
The bridge's thread then lost its core with the GIL, so the stopwatch's own time could be as long as the put, and cancelled all of the wait.

## Fix

It reads the count without giving up the GIL. What is excused is the same as before. In one run on overfull cores, the longest part of a put that it then left unexplained was 0.094 s.

A put that has given the GIL away still sleeps while the bridge's thread holds it without a core. That is [a known limit](../put-without-a-lock.md#what-is-left), and the checker does not excuse it.

## Test

`test_checker.py::test_the_stopwatch_gives_no_other_thread_the_gil`.
