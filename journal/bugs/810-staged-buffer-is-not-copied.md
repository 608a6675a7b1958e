# 810: `tailrace_stage` does not copy a lent buffer

State: fixed. Harm: wrong. Found by the clients' tester.

## How it showed

A rank staged an array from `tailrace_buffer`, and then overwrote it. The later value was analysed as `ok`: -1 for 5.

## Cause

Staging skipped the copy for a lent array, to save time.

## Fix

It always copies, as the header says.

## Test

That of [618](618-failed-put-discards-staged.md).

## Cost

Staging a lent array takes two copies, where it took none. Pass it to the put to avoid them.
