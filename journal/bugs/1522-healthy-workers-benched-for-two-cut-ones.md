# 1522: Healthy workers are benched if two others are cut off together

State: open. Harm: stops. Found by the tester of the final fixes. 0.5.0 has it too.

## How it showed

As in [1521](1521-two-cut-workers-alternate.md), but both cuts came at once. The healthy workers were often benched, with a failover about every 3 s. In one run 13 of 238 steps were accepted, and in 0.5.0 37 of 239. Up to three clusters shared two cores.

## Cause

Not traced. It may be that of [129](129-healthy-workers-evicted.md).

## Fix

None yet.

## Test

None yet. It was found too late for one.
