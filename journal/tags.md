# Tags in place of checksums

[cheap-tags.md](cheap-tags.md) supersedes the place of the tag, and what is said here of the thread's OpenSSL.

## The problem

Only the handshake used the token. After it, the links of ranks and between workers had [XXH3 checksums](damage.md), which anybody can compute. So whoever sat on the path could
forge a rank's data or its `Join`, and hand a worker a pickle (bugs [4509](bugs/4509-forged-traffic.md) and [4510](bugs/4510-forged-join.md)).

## The rule

Both checksums of a segment are now GMAC tags of 16 bytes, on every link. A wrong tag is treated as damage, since the two cannot be told apart: the bytes are dropped, and asked for again.

- Each direction of each link has its own key. It is an HMAC, under the token, of both greetings, the direction, the dialled name and the use. So a segment is no good on another link, or sent back.
- Each header has a serial, from which its two nonces follow. The segment's number would not do: empty segments and repeated ones share a number, and GMAC gives its key away if a nonce serves twice.
- A header with an old serial counts as damaged. It is genuine, but it would turn the counts of go-back-N back.

Whoever holds the path can still read these links, and can drop or delay any link. No cryptography prevents the latter.

## Which primitive

One run of each on one core of a busy AMD EPYC, with `cryptography` 51:

| | 64 bytes, µs | 512 KiB in the cache, GB/s | Lets go of the GIL |
|---|---|---|---|
| XXH3, as before | 0.17 | 79 | Yes |
| **GMAC**, in one call | 1.0 | 20 | Yes |
| **GMAC**, in stretches | 7.6 | 15 | Yes |
| Poly1305 | 4.4 | 11 | No |
| HMAC-SHA256 from `hmac`, as in 0.6.0 | 2.6 | 1.6 | Yes |

## Keeping it out of `put`

If the solver holds the GIL, Python runs only inside `put`. So the native sender has to compute a body's tag, as it did the checksum.
We had meant it to call into `cryptography`. But that library exports only its `PyInit` functions, and its cffi table has no function that encrypts.

The thread therefore computes the same GMAC with the OpenSSL that Python's `hashlib` has already loaded, or else with the system's `libcrypto`. The receiver checks it with `cryptography`, which also makes all other tags.
If neither library is found, the event loop computes the tags with `cryptography`. That path has a test but no timing, and it would lengthen the `put` of a solver that holds the GIL.
The context is made under the GIL, so that the thread takes none of OpenSSL's locks, which a fork could leave held.

## What we did not build

- A tag over the XXH3 of the body would have been nearly free. But XXH3's collisions can be constructed, with or without a seed.
- A GHASH or Poly1305 of our own in `sender.c` would need no library, and would be cryptography that nobody has reviewed.
- A store used to pass a piece on with the checksum that it came with. A tag holds for one link only, so `known_checksums.py` and its test are gone.

## Cost

The commits before and after ran alternately, three times each, on an idle 32-core AMD EPYC. Each cell has the three runs' medians, in ms. No step was skipped, and every answer was right.
S is `python -m benchmarks.live --pin --shape S --period 0.5 --steps 30`, and L is `--shape L --period 1.5 --steps 10`.

| | Checksums | Tags |
|---|---|---|
| **The slowest rank's default `put`, S** | 0.58, 0.56, 0.55 | 0.53, 0.62, 0.55 |
| **The same, L** | 40.5, 32.0, 33.2 | 37.0, 34.3, 31.2 |
| A default `put` of 48 MB by one rank that holds the GIL for 0.2 s a step | 4.9, 4.8, 4.7 | 4.6, 4.7, 5.2 |
| A rank's background CPU for a step, S | 2.0, 2.0, 2.0 | 2.2, 2.2, 2.3 |
| The same, L | 16.1, 16.9, 16.1 | 20.5, 19.6, 21.1 |
| The alert, S | 6.8, 7.4, 7.3 | 7.9, 7.6, 8.0 |
| The alert, L | 6.5, 6.5, 6.5 | 6.7, 6.8, 6.8 |
| The last result, S | 29, 29, 30 | 35, 34, 35 |
| The last result, L | 339, 350, 361 | 378, 376, 454 |
| `benchmarks.micro.links`, 48 MB: the sender's CPU | 6.0, 6.2, 6.3 | 10.5, 12.3, 13.2 |
| The receiver's CPU | 9.5, 9.6, 10.1 | 15.4, 15.3, 15.7 |

The ranges for `put` overlap. Each end pays about 5 ms more CPU for 48 MB, which is 0.1% of a 5 s step for a rank whose threads share the solver's core.
The last result comes 8 to 18% later by the middle runs. A segment has 76 bytes of overhead, where it had 52.
A rank now imports `cryptography`, which in one try took 11 ms and 8 MB, of which 2 MB were private.
