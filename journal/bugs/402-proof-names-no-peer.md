# 402: A proof of the token is good at any process

State: fixed. Harm: hole. Found by reading the code. Its last part was fixed as bug 4510.

## How it showed

Whoever took a dead scheduler's port could pass a dialler's handshake on to a worker, and so get in.

## Cause

The proof covered both greetings, but not whom the dialler meant.

## Fix

The proof covers a name. A worker's is its advertised address. A scheduler's is a digest of its address, the contact file's `name`, which stays right if `host` and `port` are changed to a tunnel's.

One who is given `tcp://host:port` can only name "the scheduler", since that address may be a tunnel's. Such a proof is no good at a worker, but it can be passed on to a living scheduler with the same token.
An SSH tunnel does exactly that, byte for byte, so neither end can refuse it. Instead the relay is left with nothing to gain:

- Analysts' links use TLS 1.3. Both ends derive one Ed25519 key from the token and the dialled name, present its certificate, and trust no other. The `ssl` module reads the key from a memory file.
- A worker's link to the scheduler does too. We had meant to leave it plain, but whoever speaks for either end of it can hand the other a job.
- The proof also covers the link's use, and `net/powers.py` holds the link to it. A rank's link to the scheduler can only join. No scheduler takes a rank's link to a worker,
  so false directions cannot lead a rank's pieces back through the relay.

That left one who holds the port that *ranks* were given able to send a false `Join`. [Tags on every link](../tags.md) have since closed that, as [bug 4510](4510-forged-join.md).

## Test

`tests/unit/net/test_handshake.py` has a relay that reads, replaces, repeats, changes and adds to the bytes, with checksums that pass. It also sends an analyst's requests on every kind of plain link.
The test that expected a passed-on proof to be refused is gone, since it would forbid tunnels.

## Cost

Two alternating runs of each version, on a machine with twice as many busy processes as cores:

| | 0.6.0 | With TLS and checksums |
|---|---|---|
| The scheduler's CPU for a new connection and one request, ms | 1.0, 1.0 | 3.3, 3.5 |
| For each further request, µs | 112, 74 | 118, 148 |
| Reading a result of 48 MB, ms | 96, 198 | 322, 269 |
| The worker's CPU for that, ms | 28, 45 | 99, 105 |

A handshake first took the scheduler 3.8 ms. With a single curve on offer, OpenSSL 3.0 takes 0.8 ms.
Ranks import nothing more, and their pieces are not encrypted.

## What did not work

Version 0.6.0 signed these links with its own records of HMAC-SHA256. That kept the relay from writing, but not from reading.

TLS from the first byte, by the event loop's own transport, was not built. A stranger would get a certificate against which to test guesses of the token. And one damaged byte would close a worker's
link to the scheduler, which counts as its departure. So the records travel inside the checked segments, through `ssl.MemoryBIO`.

Python has pre-shared keys for TLS only from 3.13 on, so we need certificates, and `cryptography` to make them.

The name was at first the plain address. An existing test replaces the host throughout the file, as a user might, and so changed the name too.

Naming a scheduler by its first epoch was not built. A copy of the contact file would stop working after a restart on the same port.

Naming the address that the socket reached was not built either. It would lock out every tunnel and forwarded port.
