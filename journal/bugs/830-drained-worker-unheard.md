# 830: The cluster waits for the silent standby of a worker that has handed over

State: fixed. Harm: stops. Found by the simulator's new maintenance seeds, and not seen on real processes.

## How it showed

A worker got SIGTERM while its standby's machine was silent. It handed everything over and left. The status then said for good that it was waiting for the standby,
"which may hold the only copies of some data". No epoch became `complete`.

## Cause

While neither of a former pair serves, the scheduler waits for them, until one says `Drained`. It took that message only within the running epoch, and another worker's exit had just sealed that.
The worker did not wait to be heard.

## Fix

The scheduler takes `Drained` at any time, and repeats it. A drained worker waits for that answer, for up to 3 s. That timer guards no data, as the worker holds none.

If the scheduler is lost in the same moment, the next one still waits for the standby until it returns or is given up.

## Test

`test_its_silent_standby_is_not_waited_for_though_its_handover_ends_during_a_seal` in `tests/simulated/recovery/test_leaving.py`.

## Cost

One more message for each worker that is drained.

## What did not work

Nothing else was tried.
