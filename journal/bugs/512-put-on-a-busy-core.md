# 512: `put` overruns on a core that it shares with many busy processes

State: open. Harm: promise. Found by the record tester.

## How it showed

With 60 busy processes on its core, a put of 150 MB took 0.24 to 0.36 s.

## Cause

The copy alone needs about 10 ms of a core, and the rank gets a sixtieth of one.

## Fix

None was tried. A copy cannot be quicker than the kernel's share allows, so `put` would have to give a promised step up instead.

## Test

`tests/known/cases/put_on_a_crowded_core.py` is an expected failure.

## Related

`put` no longer [waits for a background thread](../put-without-a-lock.md) that only lacks a core.
