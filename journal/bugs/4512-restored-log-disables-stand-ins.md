# 4512: A restored log disables the stand-ins

State: fixed. Harm: stops. Found by the tester `backup`, a model.

## How it showed

After the folder was put back to an earlier copy, no stand-in took over.

## Cause

The leader mended only the contact file, and stand-ins do not claim in a log that lacks their epoch.

## Fix

The leader puts its latest entry back too. The design is in [living-clusters-files.md](../living-clusters-files.md).

## Test

`tests/unit/scheduler/test_leadership_log.py`

## Cost

One more read of the log every 2 s.
