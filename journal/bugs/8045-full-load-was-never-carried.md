# 8045: The brief's full load was never carried

State: open. Harm: promise. Found by the reader of the journal, a model.

## How it showed

[At full size](../where-the-time-goes.md) 7 of 16 steps were analysed, on links with a third of the rate that the load needs. Three puts of 12,288 took 224 to 233 ms, against the bound of 200.

## Cause

The links explain the skips. Stolen cores are the guess for the puts, and were not proved.

## Fix

None was tried. It takes a run on machines with faster links.

## Test

None. It shows only on many machines.
