# Hashing each kilobyte before its GMAC

It goes on from [cheap-tags.md](cheap-tags.md).

## Problem

On the quiet host, a Zen 3, a store took 30 ms for each piece of 48 MB, and a rank 19. The code was tuned on a Zen 5, where GMAC has AVX-512 and costs about 2 ms.
So we wrote [a rig](receiving.c) that receives such pieces over loopback in several ways, with the system's OpenSSL 3.0. These are the receiving thread's CPU ms for each piece.

| | Zen 3, four pairs of threads | Zen 5, two pairs, busy |
|---|---|---|
| Into a ring that stays in the cache, with no tag and no store | 9.2 | 6.2 |
| Into the store, with no tag | 12.4 | 7.1 |
| With GMAC, without AVX-512 | 19.8 | 16.4 |
| **With NH, and then GMAC** | **14.9** | **9.6** |
| The same in reads of 64 kB, in place of 256 | 16.9 | 12.0 |
| The same, fetching the next stretch of the store while it hashes | 14.2 | 9.6 |
| Into a ring, then NH, and then streaming stores | 16.2 | 10.7 |
| The same, hashing and storing 2 kB in turns | 14.1 | 9.8 |

Each is one run of ten pieces. The rows that hash by 1 or 2 kB leave out the GMAC of the digests, which flatters them by about 0.3 ms.

## The choice

NH is the inner hash of UMAC and of Adiantum. It needs only 32-bit multiplications, which every vector unit has. Four passes shorten 1,024 bytes to 32, and two blocks collide with a chance of 2^-128.
GMAC then authenticates the digests and the last, partial block. The digests are never sent, and the header fixes the body's size. So this is the usual MAC over a universal hash, and no weaker than before.
A body under 1,024 bytes has the tag that it had.

| NH alone for 48 MB on the Zen 5, ms | In the cache | From memory |
|---|---|---|
| SSE2 | 4.2 | 5.7 |
| AVX2 | 2.4 | 2.7 |
| AVX-512 | 1.3 | 2.6 |

OpenSSL 3.0's GMAC takes 11.9 ms there. Arm's version gave the same digests under QEMU, and was not timed. The tests compare every tag with NumPy and `cryptography`, and so does the fuzzer.

## What it gained alone

`3ec83a25` ran in turns with that commit and this change, on the quiet host. Every answer was right.

| | Before | After |
|---|---|---|
| L: a rank's background CPU, ms | 18.2, 19.5, 19.8 | 14.4, 13.1, 15.0 |
| L: GB/s for each worker core | 0.41, 1.24, 0.41 | 1.27, 1.32, 1.40 |
| L: last result, ms | 1,433, 357, 1,445 | 320, 327, 293 |
| Target: the stores' CPU seconds a step | 6.7, 6.9, 6.6 | 6.5, 6.1, 5.7 |
| Target: the workers' | 11.9, 11.9, 11.8 | 12.0, 11.3, 10.7 |
| Target: alert, ms | 52, 62, 80 | 39, 39, 35 |
| Target: stall, with 512 ranks on 16 cores | 80, 73, 75 | 86, 87, 75 |

The two runs of L at 0.41 are no gain of this change. Such runs have shown before as a host's first, and most likely waited for fresh memory.

## What failed, and our wrong guesses

- **We guessed that writing to cold memory was the cost,** and that streaming stores or prefetching would hide it. They gain 5% at most, and were not built. Three quarters of the kernel's copy is reading the sender's pages, and TCP.
- **We guessed that the tag was half of the store's 30 ms.** It was a quarter.
- With 14.9 ms for the store and about as much for the engine, L's roofline on that host is near 1.7 GB/s a core, and not 2.
