# 402: A proof of the token is good at any process

State: partly fixed. Harm: hole. Found by reading the code.

## How it showed

Whoever took a dead scheduler's port could pass a dialler's handshake on to a worker, and so get in.

## Cause

The proof covered both greetings, but not whom the dialler meant.

## Fix

The proof covers a name. A worker's is its advertised address. A scheduler's is a digest of its address, the contact file's `name`, which stays right if `host` and `port` are changed to a tunnel's.

**What remains:** one who is given `tcp://host:port` can only name "the scheduler", since that address may be a tunnel's. Such a proof is no good at a worker. It can still be passed to a living scheduler elsewhere with the same token, which is all that a tunnel does. And traffic after the handshake is not signed, as the manual says.

## Test

`tests/unit/net/test_handshake.py` relays the bytes between two ends.

For what remains, `test_a_proof_for_a_plain_address_is_no_good_at_another_scheduler` in `tests/unit/net/test_handshake.py` is expected to fail.

## Cost

None measured.

## What did not work

The name was at first the plain address. An existing test replaces the host throughout the file, as a user might, and so changed the name too.

Naming a scheduler by its first epoch was not built. A copy of the contact file would stop working after a restart on the same port.
