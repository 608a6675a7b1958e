# 402: A proof of the token is good at any process

State: partly fixed. Harm: hole. Found by reading the code.

## How it showed

Whoever took a dead scheduler's port could pass a dialler's handshake on to a worker, and so get in.

## Cause

The proof covered both greetings, but not whom the dialler meant.

## Fix

The proof covers a name. A worker's is its advertised address. A scheduler's is a digest of its address, the contact file's `name`, which stays right if `host` and `port` are changed to a tunnel's.

One who is given `tcp://host:port` can only name "the scheduler", since that address may be a tunnel's. Such a proof is no good at a worker, but it can be passed on to a living scheduler with the same token.
The first fix left that open, and the relay could then send anything, such as a job. So these links are now signed, in numbered records, with a key for each direction that comes from the token and both greetings (`net/signing.py`).

**What remains:** the holder of the port can still pass the dialler's own requests on to a scheduler with the same token, and read the exchange. An SSH tunnel does exactly that, byte for byte, and the manual recommends one. So neither end can refuse it.
Hiding the bytes would take encryption, which the manual does not promise.

## Test

`tests/unit/net/test_handshake.py` relays the bytes between two ends. `test_whoever_passes_on_a_proof_for_a_plain_address_can_send_nothing_of_their_own` does so on sockets, and replaces, repeats, changes or adds to them.

For what remains, `test_a_proof_for_a_plain_address_is_no_good_at_another_scheduler` in `tests/unit/net/test_handshake.py` is expected to fail.

## Cost

Only on links to a `tcp://` address of the scheduler: 34 bytes for each 16 KiB or smaller part. Signing took 3 µs for a small message, and did 360 MiB/s for a large one, on a busy machine.

## What did not work

The name was at first the plain address. An existing test replaces the host throughout the file, as a user might, and so changed the name too.

Naming a scheduler by its first epoch was not built. A copy of the contact file would stop working after a restart on the same port.

Naming the address that the socket reached was not built either. It would lock out every tunnel and forwarded port.
