# 2123: Without a scheduler, `status` raises although the workers are back

State: fixed. Harm: promise. Found by the tester of the fixes to admission. The first fix of [1902](1902-status-ignores-the-timeout.md) missed it.

## How it showed

The scheduler was dead, and the client's link was down for 8 s. `status()` raised at its timeout, though the workers had long been answering.

## Cause

It waited for the scheduler alone.

## Fix

It asks everybody again until the timeout. The tester's case passes.

## Test

The test of 1902 now keeps the scheduler paused throughout. That form was not run on the first fix.
