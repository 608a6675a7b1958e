# 108: Without a scheduler, SIGTERM hands nothing over

State: fixed. Harm: lost. Found by the core tester.

## How it showed

The scheduler crashed and was restarted 6 s later. Two of four workers got SIGTERM meanwhile. They exited with code 0 and took the only copies along, beside two healthy peers.

## Cause

A worker that had had no scheduler for 3 s assumed that the whole cluster was stopping.

## Fix

It asks its peers, and waits for the next scheduler if one of them stays. [107](107-sigterm-cut-short.md) has the design, its cost and what was rejected.

## Test

`test_it_waits_for_the_next_scheduler_beside_peers_that_stay` in `tests/simulated/recovery/test_leaving.py`.
