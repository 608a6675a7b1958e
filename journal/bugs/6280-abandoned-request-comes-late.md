# 6280: A request that was given up takes effect after a later one

State: fixed. Harm: wrong. Found by the lead, a model, among the relatives of 6001.

## How it showed

`client.steer("drive", 1)` timed out in a cut, and `client.steer("drive", 2)` then succeeded on a new link. When the cut healed, the simulation's value became 1.

## Cause

The client had closed the first link, but the kernel goes on sending what a closed socket holds. Any other request could come late in the same way.

## Fix

A link on which requests are made is reset when it is given up. See [late messages](../late-messages.md).

## Test

`tests/promises/short/test_late_requests.py`, on real processes.

## Cost

A reset is not sent again if it is lost. The scheduler then notices the end of that link by its keepalive probes, within 30 s.
