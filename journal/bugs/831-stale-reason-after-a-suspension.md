# 831: A skip names an analysis that has just been suspended

State: fixed. Harm: promise. Found by the simulator, in seed 1803149.

## How it showed

Step 119 was skipped because "analysis 'chunked' is behind", although that analysis had been suspended at step 118.

## Cause

Steps up to 125 had been refused for its sake. After the suspension they were all offered, but too late for the first two. A skipped step got the latest refusal's reason if it had ever been refused.

## Fix

A suspension ends the refusals of the steps that have yet to be put. One that is refused again gets its new reason, and the others are late offers.

## Test

The seed, in `tests/simulated/recovery/test_maintenance.py`.

## Cost

None.

## What did not work

Nothing else was tried.
