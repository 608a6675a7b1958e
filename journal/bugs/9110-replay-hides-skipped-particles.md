# 9110: `replay` exits with 0, although steps were skipped

State: fixed. Harm: promise. Found by the tester of clients and connectors, a model.

## How it showed

Six iterations had more particles than a worker had room for. The command said "Replayed 40 steps".

## Cause

It looked at each receipt only once, when a step with particles is still pending.

## Fix

It keeps the pending receipts. After the last step it names those that were skipped, and exits with 1.

## Test

`test_steps_whose_particles_fit_no_worker_fail_the_command` in `tests/cluster/cli/test_replay.py`.

## Cost

A step that only some of the jobs skip for lack of room is accepted, so only their results say so.
