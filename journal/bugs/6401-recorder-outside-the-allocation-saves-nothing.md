# 6401: A recorder outside the allocation does not save when the workers get SIGTERM

State: fixed. Harm: lost. Found by the tester of the feed and of SIGTERM, a model.

## How it showed

All workers got SIGTERM, and the recorder did not, as on a login node. The cluster finished its open steps, but the directory had no state after the last checkpoint. The kill would have taken those steps from the states.

## Cause

Only the recorder's own signal made it follow the states.

## Fix

It saves whenever a state has moved while all workers retire. Its own signal only decides whether it then ends.
A recorder whose signal came first also takes up the workers' signal, if that comes before it has ended.

## Test

`test_a_recorder_outside_the_allocation_saves_while_all_workers_retire` in `tests/cluster/campaign/test_sigterm.py`.

## Cost

Retiring all workers before a new one has joined now causes a few saves.
