# 8519: Members of a lost allocation hold the next pool's places for ever

State: open. Harm: stops. Found by the tester of pools, a model.

## How it showed

A pool's only machine lost power with its simulation, and a pool was started on another in that folder. The dead member took the new place, and was called `finished`, with no remark. A new member was not served in 90 s.

## Cause

The dead member's new scheduler waits for its silent workers until a simulation comes, and `Home.turn` returns while it is learning. This is from reading.

## Fix

None was tried. A seat with no request and no living worker of its own could give its place back, or say what it waits for.

## Test

`tests/known/cases/dead_member_holds_the_next_pool.py` is an expected failure.
