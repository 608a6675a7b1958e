# 6461: A function that only reads is said to have changed its variables

State: fixed. Harm: promise. Found by the testers of analysts' code and of earlier fixes. It was never released.

## How it showed

A function converted units with a Pint registry, read a Zarr array or a DataTree, or called an `np.vectorize`. Its executor reported a change, so each fresh copy would get a `since` and a `reason` that asks for `state=`.

## Cause

Each of those objects notes something for itself at its first use, and its pickle shows that.

## Fix

A Zarr store in memory is compared by its chunks, a DataTree by its nodes' datasets, and an `np.vectorize` by its function. A Pint registry travels by name, and is not watched.

## Test

`test_what_a_library_notes_for_itself_is_no_change` in `tests/unit/executor/copies/test_changes.py`.

## Cost

A unit that a function defines in its registry is no change. This is a list of libraries, so an object of another one that fills a cache still gets the remark.
