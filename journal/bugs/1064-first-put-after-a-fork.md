# 1064: After a fork, the first put overruns on static arrays

State: fixed. Harm: promise. Found by the tester of the rank's and the client's fixes.

## How it showed

A rank with a static array of 96 MB forked a helper after `Bridge()`. Its first put took 370 to 450 ms of CPU.

## Cause

The fix of 511 kept the steps' buffers from a forked child, but not the room for static arrays. So `put` took a fault and a copy for each page of it.

## Fix

That room is marked `MADV_WIPEONFORK` too. All static blocks lie in one buffer, since many small ones would each have been too small to be marked. The case's put takes 14 ms.

## Test

`test_a_child_does_not_share_the_room_for_static_arrays` in `tests/unit/bridge/test_forks.py`, with one block and with 16.

## Cost

Up to 63 bytes of padding for each block.
