# 617: A capture's `read` and `save` ignore their timeout

State: fixed. Harm: stops. Found by the operator's tester.

## How it showed

With all workers paused, `read(timeout=2)` and `save(path, timeout=2)` still waited after 20 s.

## Cause

The timeout covered only the wait for later steps. The questions before it had no limit while the scheduler answered, and the reading after it had the client's.

## Fix

`client/deadlines.py` keeps a call's timeout in a context variable, which reaches the background loop. Every loop that retries a silent scheduler or worker raises `TimeoutError` once that is past. Only a try that has failed raises, so `read(timeout=0)` of a complete capture works. The clock starts again for each shard, since a large capture may take long.

`job.captures()` takes a `timeout` too. Without one it waits for paused workers, as `results` does.

## Test

`test_a_captures_timeout_holds_and_the_status_keeps_its_counts_while_the_workers_are_away` in `tests/cluster/client/test_runs_and_outages.py`.

## Cost

A call can overrun its timeout by the few seconds that it takes to find its peers silent. A short timeout can now end a read during a failover.

## What did not work

Bounding `captures()` and `nbytes` by the client's timeout was considered and dropped. The recorder calls them, and would give up a capture that a longer wait saves.
