# 4532: A full disk leaves a file every 2 s

State: fixed. Harm: promise. Found by the tester `stress`, a model.

## How it showed

The log's folder got 13 empty files in 25 s.

## Cause

A draft was not removed when its write failed.

## Fix

It is removed on every path.

## Test

`tests/unit/scheduler/test_leadership_log.py`

## Cost

None.
