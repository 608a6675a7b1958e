# 6016: Two hopping windows never meet again

State: fixed. Harm: stops. Found by a model, in the review of 0.7.0.

## How it showed

An analysis divides a window of three growth rates by a window of four levels. Both hop by four steps, and hold values for each block. After the blocks had changed, it was `warmup` for good.

## Cause

The fix of [5838](5838-window-of-blocks-mixes-decompositions.md) emptied such a window by setting its count of steps to 0. That count also gives the window's beat, and the window behind the derivative had begun with a head start. So the two were never due on the same step again.

## Fix

The window keeps its count, and loses only its values. It is full once it holds enough of those.
A redistribution no longer empties it at all, since `map_blocks` [keeps its first chunks](../traced-once.md). A restart or a replacement on other blocks still does.

## Test

`tests/unit/campaign/test_windows_of_blocks.py`, which also restarts while the windows fill up. All three of its cases failed before the fix.

## Cost

None.
