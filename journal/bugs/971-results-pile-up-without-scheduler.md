# 971: Results pile up while the scheduler is away

State: fixed. Harm: promise. Found by an earlier tester as a suspicion, and shown by the developer.

## How it showed

An analysis published 8 MB a step on workers of 400 MB, whose results have 15 MB. The scheduler was killed, and 26 more steps were analysed. Both stores grew from about 60 MB to 260 MB.

## Cause

A result could be dropped only once the run state said that it was committed. Without a scheduler the root announces the commits, and steps go on, but the run state stands still.

## Fix

Results also give way to those that the root has announced. An analysis that steers is left out, since the next scheduler learns its value from the records, and those are small.
A new epoch's coordinator walks the records from the run state's old watermark, so it now steps over the dropped ones.

## Test

`tests/cluster/worker/test_large_results.py`. The stores of the same experiment now stay under 70 MB.

## Cost

A slow reader can get `ResultsMissed` while the scheduler is away, as it can at any other time.

## What did not work

Dropping the results is not enough. Without the change to the coordinator, the test fails.
