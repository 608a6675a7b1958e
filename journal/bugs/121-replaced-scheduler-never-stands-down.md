# 121: A replaced scheduler keeps idle clients and waiting ranks

State: fixed. Harm: stops. Found by the core tester and the clients' tester.

## How it showed

After a cut had healed, `steer`, `submit` and `cancel` went to the old scheduler and failed, and a waiting simulation was never served.

## Cause

Nothing told the old scheduler that it had been replaced, and it answered well enough to keep its links.

## Fix

It watches the contact file, and exits with code 1 once that names another. Clients also drop their links to it, since it may be paused. See [110](110-slow-clock-scheduler.md).

## Test

The first test in `tests/cluster/test_succession.py`. Both cases pass.

## Cost

A waiting rank does not watch the file, as there are thousands. It leaves a paused scheduler by its own timeouts.
