# 4402: A stream's reader that pauses loses steps of particles

State: fixed. Harm: lost. Found by the tester `clients`, a model.

## How it showed

A stream's reader computed for 35 s. Two accepted steps of 8 MB were then `failed` for lack of room, on a worker that had room for 119 MB.

## Cause

A pipeline that waits for its reader is suspended after 20 s, like one that hangs. A tile that only suspended pipelines read was refused, so that it would not keep its rank's buffer.

## Fix

Only a hang ends a tile's wait. A pipeline that is held up by its reader or its recorder keeps its tiles waiting (`worker/ingest/excess.py`).

## Test

`test_particles_wait_for_a_pipeline_that_only_its_reader_holds_up` in `tests/simulated/jobs/test_excess.py`. It fails without the fix.

## Cost

Those tiles keep their ranks' buffers until the reader is back or gone. Other jobs may skip steps meanwhile, and `close` waits. No loss comes before no skips.

## Later

That wait made other jobs skip for good. Such steps are now skipped, and never accepted: see [5425](5425-dead-recorder-of-particles-blinds-an-alert.md), which also has the test's successor.
