# 7180: A `Particles` that 0.7.0 has pickled no longer loads

State: fixed. Harm: promise. Found by the legs tester.

## How it showed

A solver that pickles itself for a checkpoint also stores the `Particles` that it has declared. After an upgrade, `pickle.load` raised `Can't get attribute 'Column'`, so the simulation could not restart.

## Cause

A pickle names each class in it, and a `Particles` holds one private object for each column. That class was renamed when every class got a name of its own.

## Fix

`protocol/arrays/particles.py` keeps the old name beside the new one. The reader of saved states could not help, since the user's own program loads this pickle.

## Test

`tests/unit/bridge/test_stored_declarations.py` loads a `Block` and a `Particles` that 0.7.0 wrote.

## What is left

A pickled `job.contract` of 0.7.0 does not load either. It is a report for printing, and 0.7.0 could not load that of 0.6.0, so we left it.
