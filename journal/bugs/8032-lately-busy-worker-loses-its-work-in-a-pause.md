# 8032: A worker that was busy and then pauses for 3 s loses its work

State: intended. Harm: promise. Found by [a reviewer of the changed tests](../testers/changed-tests-after-2a8158aa.md), a model.

## How it showed

`test_a_worker_that_has_lately_been_busy_gets_longer_to_answer` was deleted with its mechanism. Such a worker now loses its work, which costs time and no data.

## Cause

Since [the excuses](../excuses.md), a worker is spared only while it says that it is busy. A paused one says nothing.

## Fix

None was tried. The manual also promises that a paused worker is replaced after 0.4 s, and both cannot hold.
No sentence of the manual promises the longer wait. [Timeouts that follow mistakes](../patience.md) would not bring it back either, since a stopped pulse moves work under them too.
Two models that wrote none of this, [a tester](../testers/0.9-second-limits.md) and [the auditor](../testers/0.9-auditor.md), agree that it is intended. A pause is a fault, and the guarantees have the others take over. Nothing was changed.

A third model compared it with each sentence of 0.8.0's manual, and agrees. Two sentences come near. "Time in which a worker is busy does not count as silence" excuses the busy time, and not a pause after it.
"For the next 30 s, a silence may take 7.5 s to move work" allows a wait, and promises none. The reference has any other silent worker replaced after 1.5 s, which a pause of 3 s exceeds.

## Test

None. `test_a_worker_that_pauses_while_it_is_busy_loses_its_work_as_soon` in `tests/simulated/recovery/test_pulses.py` demands the present behaviour, so an expected failure would contradict it.
