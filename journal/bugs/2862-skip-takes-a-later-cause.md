# 2862: A skip is blamed on the cause of a later step's refusal

State: fixed. Harm: promise. Found by seed 245 of the simulator.

## How it showed

Step 222 was skipped because an analysis was said to be behind, which had been suspended for that step.

## Cause

The step was refused for another analysis, and then offered too late. Before the ranks declined it, the suspended analysis resumed and had step 224 refused. A priority kept only its latest reason.

## Fix

A step keeps the cause of its own refusal.

## Test

The seeds 225 to 249 of `test_the_promises_hold` in `tests/simulated/recovery/test_seeds.py`.
