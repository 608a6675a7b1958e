# 4509: Traffic between workers, and from ranks, could be forged

State: fixed. Harm: hole. Found by a model that read `b4ebbfcf`.

## How it showed

Whoever could alter the traffic between workers could run code on them with no token, and could forge the ranks' data. The manual admitted it, and the README said only "not encrypted".

## Cause

After the handshake, nothing on these links depended on the token. XXH3 finds accidents only.

## Fix

Every segment of every link has GMAC tags, under keys from the handshake. [tags.md](../tags.md) has the design, its cost, and what did not work.

## Test

`tests/unit/net/test_forgery.py` has a relay that inserts segments of its own, sends a segment back, and replays one from an earlier link.
The forger of `test_handshake.py` is now given the key for the tags, so that it still tests TLS.
