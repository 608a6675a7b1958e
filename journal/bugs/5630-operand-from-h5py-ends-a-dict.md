# 5630: A small operand from h5py or netCDF4 ends a whole dict at the first redistribution

State: fixed. Harm: stops. Found by the tester `clients`, a model.

## How it showed

A dict has an alert and `(u * file['volume']).sum(axis=1)`, with a dataset of h5py of eight numbers. It is taken on with no warning, and is right until the simulation redistributes. Then the whole job ends, with its alert: "cannot be compiled again" (X4). The manual allows that only above 1 MiB. A variable of netCDF4 does the same. This is a relative of 5167.
It showed on every try, of two or more, and the control passes. b4ebbfcf fails too.

## Cause

By reading: the call converts the operand to NumPy, but `_note_call` tries to pickle the original and suppresses the error. So the job has no transcript (campaign/transcripts.py).

## Fix

The reading was right. If a dict's call cannot be copied, its transcript now has the values of any operand from an open file, of up to 1 MiB and without missing values.
If that does not help, as for a `map` whose function holds the file, the transcript has the reason. Only the analyses behind that call then fail in later legs.

A recipe still has no transcript in either case, since its replay would have other definitions.

## Test

[An analyst's code is now traced once for each run](../traced-once.md).
`test_an_operand_in_an_open_file_goes_on_and_so_does_a_function_that_has_read_the_file` in `tests/unit/campaign/test_transcripts.py`.

Up to 0.7.0: `test_an_operand_in_an_open_file_goes_on_and_a_function_that_holds_the_file_fails_alone` in `tests/unit/campaign/test_transcripts.py`.

## Cost

Such an operand is read twice.
