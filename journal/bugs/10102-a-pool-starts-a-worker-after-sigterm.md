# 10102: At a time limit a pool starts workers after its SIGTERM

State: fixed. Harm: lost. Found by the tester of the operator's tools, a model.

## How it showed

Every process of a pool on two machines got SIGTERM twice, the second machine's 0.2 s after the first's. The members went on accepting steps until the kill, 14 s later. Their states stayed at the last checkpoint, over 60 steps behind.
That was so in 5 of 5 runs. If both agents get the signal at once, every step is saved.

## Cause

The planner moves each member to the second machine. `Attendant._turn` read `is_leaving` once, and `Home.turn` may then wait for a scheduler that has just ended. So the turn starts a worker after the signal.
The new worker never retires, so the cluster goes on offering steps. The new recorder has had no signal either, and the old one hands over to it. So nobody saves.

## Fix

The agent looks at the flag again just before it starts a worker. The signal may still come during the start, so a leaving agent retires the workers that its last turn has started.
The new recorder needs no signal, since it saves every step while all workers retire.

## Test

`tests/unit/pool/test_leaving.py`. The tester's script passed four of four runs. It is now `test_a_time_limit_that_reaches_two_machines_a_moment_apart_saves_every_step` in `tests/promises/short/test_pools.py`, which fails without the fix.
That waits for the save where the script killed everything after 14 s, and it also checks the last sum. The script itself is the long check `pool-time-limit`.

## Cost

If only the agent gets SIGTERM, a worker that it has started in the half second before leaves at once, where it would have stayed until its member moved or ended.

## What did not work

Retiring all of a leaving agent's workers was weighed. A member that has no other machine would then skip its steps, where the manual says that the agent waits for it to end.
