# 4510: The holder of a port could forge a `Join`

State: fixed. Harm: hole. Found by a model that read `b4ebbfcf`. It is the rest of bug 402.

## How it showed

Whoever held the `tcp://` port that ranks were given could pass a rank's handshake on to the scheduler, send a false `Join`, and so block the run.

## Cause

0.6.0 signed that link. When TLS replaced the signing, the ranks' link was left with checksums alone, to spare them an import.

## Fix

The link has [tags](../tags.md) like every other, in both directions. The holder of the port sees the handshake, but cannot derive its keys. It can still decline to forward, as any tunnel can.

## Test

The cases for `Use.LOOKUP` in `tests/unit/net/test_forgery.py`.

## Cost

Ranks import the ciphers of `cryptography`, but still not its certificates. The test that forbade the whole package now forbids those.
