# 8704: Adding a rack of workers sets off false detours and evictions

State: partly fixed. Harm: stops. Found by the tester of the limits, a model.

## How it showed

64 new workers joined 192, on separate machines. In three runs that took 13 to 21 epochs and up to 25 evictions, and the alert was 7 to 31 s late. No link or worker had failed. One machine's eight new workers took one epoch.

## Cause

The workers came over 3 or 4 s and were gathered for 0.2 s, so epochs followed each other directly. Ranks complained of a new primary that was still installing. It upheld the complaint, since none of them had delivered yet, and they were barred from its whole machine.

## Fix

Newcomers are [taken in batches](../batches.md), once the last epoch has settled. Early in an epoch, a primary upholds a complaint only if it has missed the ranks for the timeout too.

## Test

`tests/simulated/recovery/test_batches.py`. A rack that joins 192 workers cost five epochs and a false detour there, and now costs one.
What is left is [10203](10203-new-workers-get-ranks-while-cold.md), which has the expected failure.

## Cost

Under a running job, a new worker gets work 1.5 to 3 s later. 
At the full width a rack now joins in one epoch, and nobody is benched. That epoch still delays the alert by more than a cut does ([10203](10203-new-workers-get-ranks-while-cold.md)).

## At the full width

[The runs on separate machines](../full-width.md#with-4096-ranks) have the figures after the fix, the worse ones too.
