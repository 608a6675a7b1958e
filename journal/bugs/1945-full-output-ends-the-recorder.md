# 1945: Output on a full disk ends the recorder

State: fixed. Harm: lost. Found by the fourth tester of the operator's tools, as a lead that the lead confirmed.

## How it showed

With its standard output on `/dev/full`, `submit --keep` submitted its job and exited 1. Steps were then accepted, and nothing recorded them. A batch job's output often lies on the disk that is full.

## Cause

Printing the job's name raised. The log's lines do not, since `logging` swallows such errors.

## Fix

Under `--keep`, a name that cannot be printed is dropped.

## Test

`tests/cluster/campaign/test_keep.py` fails without the fix.

## Cost

None.

## What did not work

Nothing else was tried.
