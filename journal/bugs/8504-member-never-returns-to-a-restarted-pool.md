# 8504: A running member never returns to a pool that is started again

State: open. Harm: stops. Found by the tester of pools, a model.

## How it showed

After `tailrace stop`, and `tailrace pool` in the same folder, the member had 23 of 400 steps accepted, and the status called it `ended` while it ran. A simulation on an ordinary cluster goes on after the same commands.

## Cause

`RankShell._is_in_no_run` is false while the rank has a session, even with a dead cluster, so it never asks for a place. This is from reading.

## Fix

None was tried. A rank could ask whenever its cluster is lost.

## Test

`tests/known/cases/member_never_returns_to_a_pool.py` is an expected failure.
