# 10451: SIGTERM to a pool's agents alone saves nothing

State: fixed. Harm: lost. The tester of the operator's tools, a model, found it by reading.

## How it showed

Only `tailrace pool` gets SIGTERM, as under `docker stop`. Its member goes on, and no state is saved between checkpoints. So the kill that follows costs the states every step since the last checkpoint.

## Cause

A recorder saves after each step only if it has had the signal itself, or all workers retire. A leaving agent keeps the workers of a member that cannot move.

## Fix

A home that is leaving puts a file `leaving` into its cluster's folder. While that is there, the recorders save after every step.

## Test

`test_a_signal_to_the_agent_alone_has_every_step_saved_while_the_member_goes_on` in `tests/cluster/pool/test_troubles.py`.

## Cost

A pool's recorder looks for one more file in each turn. The member still accepts steps until the kill, since the manual says that a leaving machine waits for it. So the steps whose save is under way at the kill are left out, and named as a gap.

## What was weighed

Passing the signal on would kill a recorder that is still starting, and end each one between two runs. Retiring the workers would make the member skip the rest of its steps.
