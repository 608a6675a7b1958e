# 6701: A damaged grant stalls a rank's bulk link

State: fixed. Harm: promise. Found by the links tester.

## How it showed

One flipped bit in a header that carried a grant stopped the rank's piece for as long as the link lived. Damage should cost only a round trip.

## Cause

The rank had written a body's header, and waited for its grant. It could report the damage only in another header, and none fits into the middle of a body.
The worker took the rank for a paused one that had yet to use its grant, and so sent no further one. The fuzzer missed it, since it ends by sending heartbeats in both directions, which a worker's bulk link does not.

## Fix

A rank needs no grant while either direction awaits a new round. Before, that held only for damage to its own bytes.

## Test

`test_a_body_does_not_wait_for_a_grant_that_was_damaged`.

## Cost

After such damage, one rank is held back only by TCP until it has finished the body and the worker has answered.

## What did not work

Nothing else was built. Repeating unused grants would need a timer, and would miss a damaged report of damage, for which the worker has no request.
