# 5631: A constant that one map takes from a package gets the whole dict refused at a redistribution

State: fixed. Harm: stops. Found by the tester `clients`, a model.

## How it showed

The analyst sets `scipy.constants.m_e` for a reduced mass ratio, and a dict's `map` multiplies by it. The job is taken on, since the tasks hold only the number. At the first redistribution the whole job is refused, and an unrelated alert in it stops (X4, U1). The manual says that such an analysis alone is `failed`.
It showed on every try, of two or more, and the control passes. Under b4ebbfcf the alert goes on.

## Cause

By reading: `replay` opens the copies of all lines in one `pickle.loads`, outside the handling of each line's faults (campaign/transcripts.py). Opening a copy compares the values of packages, and raises. A package that only the analyst has installed did the same, also under b4ebbfcf. So did a client with another minor version of Python. The manual rules both out, but `submit` takes such a job.

## Fix

The reading was right. Each line's copy is now opened by itself, and an error there fails only the analyses behind that line. We did not try a client with another version of Python.

## Test

[An analyst's code is now traced once for each run](../traced-once.md).
`test_a_map_keeps_the_constant_that_it_took_from_a_package` in `tests/unit/campaign/test_transcripts.py`.

Up to 0.7.0: `test_a_call_whose_copy_cannot_be_opened_fails_alone` in `tests/unit/campaign/test_transcripts.py`.

## Cost

None that we know of.
