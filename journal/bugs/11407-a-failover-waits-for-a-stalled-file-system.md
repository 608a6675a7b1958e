# 11407: A failover waits for as long as the contact file's file system is stalled

State: open. Harm: stops. Found by a model that read the manual of 0.8.0.

## How it showed

The guarantees admit it. If a worker or the scheduler is lost during the stall, results stop until the file system answers. The status says so, and nothing is lost.

## Cause

Each change of workers is first appended to [the log](../leadership.md), which alone keeps both sides of a cut from going on.

## Fix

None was tried. Another arbiter, such as a majority of the machines, could not serve a cluster of two.

## Test

There is no expected failure. A cluster that went on without the log could publish a step twice, and `test_a_stalled_file_system_delays_a_failover_and_a_new_worker_but_no_step` in `tests/simulated/recovery/test_leadership_log.py` demands the wait.
