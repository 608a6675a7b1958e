# Damaged bytes

## The problem

A proxy flipped one bit in a rank's stream. In the data, a derivative of 817 came out as 6.6e21 with the status `ok`, and the PCA was
spoiled for the rest of the run. In a frame's length, all results stopped for good. TCP's checksum has 16 bits, and Halden sends 3 PB a day.

## Which checksum

On links, [tags](tags.md) have since replaced it.

CPU time for 48 MB on a Zen 5, medians of ten. "Hot" is 1 MB hashed 48 times, which is how a receiver meets it. "Cold" comes from memory, as on a rank.

| Library | Hot, ms | Cold, ms | A call on 60 bytes, ns |
|---|---|---|---|
| `zlib.crc32` | 17.7 | 19.2 | 1,149 |
| `crc32c` | 2.65 | 5.3 | 248 |
| `google-crc32c` | 2.66 | 5.2 | 257 |
| `isal`, CRC-32 | 1.43 | 2.5 | 156 |
| `zlib-ng`, CRC-32 | 1.39 | 3.7 | 180 |
| `fastcrc`, CRC-32C and CRC-64 | 1.32, 1.45 | 3.5, 3.6 | 200, 238 |
| **`xxhash` 4.1, XXH3** | **1.06** | 3.2 | 144 |
| `xxhash` 3.5, XXH3 | 2.8 | 2.9 | |

We had expected the processor's CRC32C instruction to win, and both libraries that rest on it miss the budget of 2 ms. XXH3 is the fastest, has 64 bits,
and has wheels for Arm, POWER and RISC-V too. We measured none of those. Version 3.5 misses the budget, so we ask for 4.1.

A rank cannot hash in Python. If the solver holds the GIL, Python runs only inside `put`, and that would grow by 3 ms. Hashing during the copy fails for `bridge.buffer`,
which has no copy. So the native sender hashes each body just before it writes it. It calls the C function in the `xxhash` package, whose address `ctypes` finds.
The alternative was a copy of `xxhash.h` in our tree. The price is that the package must go on exporting `XXH3_64bits`, as 3.5 and 4.1 do.

## What to do about a mismatch

| Option | Outcome |
|---|---|
| Close the link, and let the state machines recover | Not built. It suits a rank's bulk link. But a broken link between workers is an accusation, a closed link to the scheduler is a departure, and a closed control link is a rank's death. Each would need an exception, and most would begin an epoch. |
| **The link sends the bytes again itself** | Chosen. No state machine changed. |

The rule is go-back-N, inside the TCP stream (`net/stream/segments.py`). The sender keeps a reference to each body until the peer confirms it, and copies only small parts.
A rank already waited for such an answer before it reused pages that it had lent to the kernel, so that mechanism (`BORROWED` and `RETURN`) is gone.
The confirmation also replaces the native sender's own signal after each piece, so a rank is not woken twice.

- The counts of received and of damaged segments travel in every header. So a request to send again may itself be damaged, and no timer is needed.
- After a damaged header the receiver searches for eight random bytes from the handshake. A payload that held those very bytes would make each round spoil the next.
  Our first property test put them in on purpose, and hung. By chance that happens once in 2^64 bytes searched, so we left it.
- A path that damages every try would look alive for ever. After three tries at one segment its bytes no longer count as heard, so it is treated like a cut.
- The handshake comes before the segments, and its proofs already cover all of its bytes. But a failed one between two workers was an accusation, so a plain link is dialled twice.
- The socket pair between a store and an executor is a copy within one machine's memory, like the shared arena. Neither is checked.

## Cost

`python -m benchmarks.micro.links`: CPU time in ms for 48 MB over loopback, as the median and range of seven. The machine was busy.

| Piece | End | 0.6.0 | With checksums |
|---|---|---|---|
| 48 MB | Worker | 6.1 (5.8 to 6.6) | 6.5 (5.9 to 7.6) |
| | Rank's sender thread | 7.2 (6.6 to 11.3) | 8.9 (8.0 to 10.6) |
| 4 MB | Worker | 9.9 (8.3 to 12.2) | 8.5 (7.3 to 9.5) |
| | Rank's sender thread | 13.5 (11.1 to 15.7) | 13.2 (11.8 to 16.1) |
| 100 kB, one at a time | Worker | 29.4 (26.9 to 37.6) | 38.0 (33.3 to 49.8) |
| | Rank's sender thread | 38.9 (35.8 to 53.8) | 47.3 (37.5 to 52.0) |

The difference at 4 MB is noise. Small pieces miss the 2 ms, since each costs 18 µs more for its headers and its confirmation.
A lone small message costs 3 µs more to send and receive in a hot loop, and 15 µs more over a real socket.

The median `put` of 48 MB in ms, in three alternating runs of 19 steps. The machine had twice as many busy processes as cores, so this shows only that no large cost has come in.

| Solver | 0.6.0 | With checksums |
|---|---|---|
| Lets go of the GIL | 2.5, 3.1, 2.4 | 2.8, 2.5, 2.4 |
| Holds the GIL | 7.1, 4.1, 5.0 | 4.0, 4.4, 3.2 |
| Holds it, and uses `bridge.buffer` | 3.0, 1.4, 0.8 | 1.2, 2.4, 1.2 |

## Damage that lasts

A proxy on one machine flipped a bit in every read for 18 s, with three workers and five steps a second. The checker found every promise kept.

| What was damaged | Outcome |
|---|---|
| Everything on the links that one worker dials | That worker was evicted, and one step was skipped. |
| Reads of over 3 kB on those links | No step was skipped, at over 1,000 tries a second. |
| Reads of over 3 kB on all the ranks' links | Steps were skipped until the damage ended. |

## Files

A saved state's values lie in zip files, and we had believed that their CRCs covered them. They did not, in three ways:

- `zipfile` compares a member's CRC when it reaches the end. If damage shrinks an array's shape or type, NumPy stops before that. We now always read to the end.
- A pickle ran while it was being read, and so before its check. It is now read first.
- A damaged name in the zip's directory made a slot vanish, and slots may be optional. The zip's comment now holds a checksum of the names.

The first two also mend formats 1 to 3. One checksum of the whole file would have been simpler, but each worker reads only its own slots of it.
`states.json` and `parts.json` had no check at all, so a flipped digit could move a chunk or a step. Each now ends with a checksum of its bytes. A test flips every bit of both.

A capture is read by plain xarray, so each chunk gets Zarr's own CRC32C. That is not enough: Zarr does not check its metadata, reads a missing chunk as NaN, and names no file in its error.
So a capture also lists its files' checksums, and `tailrace.open_capture` compares them.
