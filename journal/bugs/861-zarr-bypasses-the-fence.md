# 861: Zarr's synchronous writes bypass the recorder's fence

State: fixed. Harm: promise. Found by the operator tester.

## How it showed

With Zarr 3.5.0 and its opt-in fused codec pipeline, 14 of 35 renames did not go through the directory's lock. With the default pipeline none did so.

## Cause

The fenced store overrode only the asynchronous methods.

## Fix

It overrides `set_sync` and `delete_sync` too, and the asynchronous methods call those. That pipeline was not run again.

## Test

`test_zarrs_synchronous_writes_are_fenced_too` in `tests/unit/campaign/test_recording.py`.

## Cost

None that was measured.

## What did not work

Nothing else was tried.
