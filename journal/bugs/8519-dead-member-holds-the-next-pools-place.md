# 8519: Members of a lost allocation hold the next pool's places for ever

State: fixed. Harm: stops. Found by the tester of pools, a model.

## How it showed

A pool's only machine lost power with its simulation, and a pool was started on another in that folder. The dead member took the new place, and was called `finished`, with no remark. A new member was not served in 90 s.

## Cause

The dead member's new scheduler waits for its silent workers until a simulation comes, and `Home.turn` returns while it is learning. This is from reading.

## Fix

The silent workers may only be paused, so they are not given up. But the cluster's new workers hold nothing. Its home calls it deserted if no simulation asks for it, no worker has told the scheduler of an earlier epoch, and the old workers have been silent for 10 s.
The planner serves a deserted cluster after the queue, and takes its workers away while anybody waits. Its scheduler stays, so the old workers can return or be given up. The status says what it waits for.

## Test

`test_a_dead_member_with_silent_workers_holds_no_place_and_is_recorded_when_they_return` in `tests/cluster/pool/test_troubles.py`, and `test_a_deserted_cluster_has_workers_only_while_nobody_waits`. The tester's case passed.

## Cost

The place is held for the first 10 s of the new scheduler. Each such member keeps one idle scheduler, outside the places.
