# 8045: The brief's full load was never carried

State: open. Harm: promise. Found by the reader of the journal, a model.

## How it showed

[At full size](../where-the-time-goes.md) 7 of 16 steps were analysed, on links with a third of the rate that the load needs. Three puts of 12,288 took 224 to 233 ms, against the bound of 200.
[On other machines](../where-the-time-goes.md#again-with-sockets-in-turn), whose links carried under a fifth, 6 of 30 were analysed, and 34 puts of 143,360 took up to 288 ms. 0.8.0 overran there too.

## Cause

The links explain the skips. Stolen cores were the guess for the puts, but the second run's samples show too few of those. Memory that is slow at the host is the next guess.

## Fix

None was tried. It takes a run on machines with faster links.

## Test

None. It shows only on many machines.
