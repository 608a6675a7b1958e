# 932: With `version=`, an object state keeps its old methods

State: fixed. Harm: wrong. Found by the operator's tester.

## How it showed

A method was corrected between two batch jobs. The rows had the new `definition`, and the old code's values: 190 for 190,000.

## Cause

That of [bug 931](931-enum-in-a-resumed-state.md).

## Fix

As there.

## Test

As there.

## Cost

As there.

## What did not work

As there.
