# 6662: A member that has rolled back keeps its place for ever

State: fixed. Harm: stops. Found by the scans tester.

## How it showed

Members under `--keep` were killed at random and restarted from their checkpoints. Three of them finished, and then kept all the pool's places "for an unsaved state". The other members waited for good.

## Cause

The workers keep the state from a killed run's end while they have a place to spare. A save writes it, and thins it out again once two later runs have gone on. The save then reported only what the directory lists, so that state counted as unsaved, and no save could change that. Retiring workers go by the same rule.

## Fix

A save also reports the states that it has thinned out. `test_a_member_that_has_rolled_back_frees_its_place` covers it.
