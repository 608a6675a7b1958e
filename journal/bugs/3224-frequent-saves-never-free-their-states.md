# 3224: Frequent saves never free their states

State: open. Harm: stops. Found by the record tester. The same code is in 0.6.0.

## How it showed

A recipe took the `time_average` of a 6 MB field under `--keep`, with a checkpoint every 2.3 s. Workers with a limit of 400 MiB grew to about 900 MiB in 100 s.

## Cause

A save has the workers keep each analysis' present state for 5 s. There was one timer for each analysis, and every save renewed it. So with saves less than 5 s apart, no such state was ever freed.

## A fix that was taken back

`4679df27` gave each state its own timer, with a test, and the peak fell to 350 MiB. A seed of the campaigns then showed a wrong value ([3162](3162-a-campaigns-seed-shows-a-wrong-value.md)), so it was reverted until that is understood.

The memory plan does not count these states either.
