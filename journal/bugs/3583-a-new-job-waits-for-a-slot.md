# 3583: A new job stays `starting` until the simulation puts again

State: fixed. Harm: stops. Found by the suite.

## How it showed

`test_put_never_waits_for_fresh_memory` submits ever larger jobs, and puts nothing until each is running. Once it waited for 60 s. A script of the same did so in 1 of 59 runs on four crowded cores.

## Cause

The larger contract cut the rank's slots from 31 to 10, while it had promised 15 steps. One more offer was still open, and could now get no slot. The new job was invited to that step too, and an invitation is agreed to as a whole.

## Fix

An open offer counts as having a slot only if it is among the nearest steps that the slots suffice for. The job otherwise starts after all that is promised.
