# 6940: An invitation across a redistribution holds the next leg up for good

State: fixed. Harm: stops. Found by seed 16 of the generator, once standing votes had changed its timing.

## How it showed

The ranks redistributed before step 35, and waited for the cluster to take up the new blocks until the story ended.

## Cause

A new job had been invited to steps 34 and 35, under one id. One rank had voted for 34 and put it, and had not yet voted for 35. A rank whose leg has ended votes no more, and it said no only to the offer of a step that it had passed.
So the id had neither a yes nor a no, and step 34 never got its verdict.

## Fix

Such a rank says no to every id that has a step behind it, unless it has voted for all of that id's steps.

## Test

`test_a_rank_that_redistributes_declines_an_invitation_that_it_has_voted_for_in_part` in `tests/unit/bridge/test_rank.py`. Seed 16 passes.
