# 1084: A scheduler on another node ends a cluster on loopback

State: fixed. Harm: stops. Found by the tester of the schedulers' fixes.

## How it showed

A one-node cluster ran with the defaults, and a scheduler was started in the same shared folder on another node. The first one exited, and 56 of 217 steps were accepted. 0.5.0 accepted all.

## Cause

The file did not say whose loopback address it held. The first scheduler and its workers gave way to a successor that they could not reach.

## Fix

The file names the host and network namespace of a loopback address. A process that has a contact within its reach ignores one that is not. Both clusters run on.

## Test

`test_nobody_leaves_a_scheduler_for_one_on_another_machines_loopback` in `tests/unit/scheduler/test_succession.py`. The case passes, with 212 of 212 steps accepted.

## Cost

As in 0.5.0, the second scheduler takes the file, so new processes no longer find the first cluster.

## What did not work

Refusing to start was not built. The second scheduler cannot ask the first, so a file that an earlier batch job had left would block it too.
