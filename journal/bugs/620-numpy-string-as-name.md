# 620: A NumPy string as a name raises the encoder's error

State: fixed. Harm: promise. Found by the operator's tester.

## How it showed

A name from `np.array(["ion"])`, for an analysis or a steering value, raised "Encoding objects of type numpy.str_ is unsupported".

## Cause

`np.str_` is a subclass of `str`, so it passed every check. msgspec encodes only `str` itself.

## Fix

The encoders of messages and of documents have a hook that sends any such subclass as plain text. That covers every name, where a conversion at each call would miss some.

## Test

`test_a_name_may_be_one_of_numpys_strings` in `tests/cluster/client/test_results.py`.

## Cost

None.

## What did not work

Nothing else was tried.
