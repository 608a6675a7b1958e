# Cheap tags

[short-digests.md](short-digests.md) supersedes what a tag is computed over.

## The problem

[Tags](tags.md) cost each end about 5 ms for 48 MB, and made the last result 8 to 18% later. A study of 0.7.0 found three causes.
The tag preceded the body, so no byte left until all had been read once. The receiver's reads had no bound, so it checked bytes that had left its cache.
And the native thread called the OpenSSL behind `hashlib`, here 3.0, while Python used the 4.1 inside `cryptography`.
On one core of a busy Zen 5, and in the cache, `openssl speed ghash` gave 3.8 GB/s for the first, and `AESGCM` 13.7 for the second. Those are single runs.

## The format

A segment is now its header, the header's tag, the body, and the body's tag. Small segments have the same form, so there is one parser.

The study's prototype let a queued segment restart the cipher in the middle of a trailed body, which used a nonce twice. Here headers and bodies have a context each,
bodies are tagged strictly one after another, and a body that goes again gets a new serial. `tests/unit/net/test_forgery.py` queues large bodies up, damages three, and
checks every tag on the wire against its own serial, and that serials only rise.

## Which AES-GCM

| Option | Outcome |
|---|---|
| The newest `libcrypto` on the machine | Most sites have 3.0, and loading a second one beside the code's own invites a clash (6018). It stays as the last resort. |
| `cryptography`'s cffi table | It has `EVP_get_cipherbyname`, but no function that encrypts. |
| Calling `cryptography` with the GIL | A solver may hold that. |
| The kernel's `AF_ALG` | Not built. It has VAES here, but sites may turn it off, and it takes a system call for each stretch. |
| A copy of somebody's assembly | Not built. It would be ours to keep, and outside any FIPS module. |
| **The OpenSSL that `cryptography` itself uses** | Chosen. |

[tags.md](tags.md) had found that the wheel exports only its `PyInit` functions. But it is not stripped, so its symbol table names OpenSSL's public functions.
`net/stream/openssl.py` reads their addresses there, and compares the code in memory with that in the file before it uses them. This leans on a property of the wheel that nobody has promised.
If that goes, the thread falls back on `hashlib`'s or the system's library, as before, and a test says so. A `cryptography` that links the system's OpenSSL, as a FIPS site's does, is reached by `dlsym`.
FIPS mode itself was not run. The path on which Python tagged a rank's bodies is deleted: with no OpenSSL at all, a process now gets an error.

## The size of a stretch

These are the native sender's ms of CPU for 48 MB of lent pages over loopback, as medians of 30 sends with the variants in turn. The 32 cores were busy, with a load of 25 or more. Each cell is one run.

| Tagged at once | Pipe | ms |
|---|---|---|
| 256 kB, as first landed | 256 kB | 12.2, 9.9, 9.3 |
| The same, prefetching 8 kB ahead as the study did on a Xeon | 256 kB | 15.3 in the first run |
| The same, with `SO_RCVLOWAT` at the receiver | 256 kB | 15.1 in the first run |
| 1 MiB | 256 kB | 10.3, 8.8 in the last two |
| **4 MiB** | **256 kB** | **9.3, 7.3** in the last two |
| All of it | 256 kB | 7.9, 7.7 in the last two, and the receiver took 10.9 and 10.5 against 9.0 and 8.9 |
| 1 MiB | 1 MiB | 8.6, 7.1, 8.7 |
| 4 MiB | 1 MiB | 7.1, 7.1 in the last two |

**We had guessed that a stretch which fits the cache is best, and it is the worst.** The sender never reads lent pages again, and on loopback a trickle makes it pay for waking the receiver with each packet.
So lent bodies are tagged 4 MiB at a time, and copied ones 256 kB. A larger pipe may gain a little more, but 64 ranks would then use up all of their user's pipe memory.
Lending a piece of 1 MiB took 0.39 ms against 0.48. That was left, since the test of *Contracted* cannot see lent pages.

In `perf`, the tag is now about a fifth of a rank's background time on L, and is bound by memory. Over half is TCP, with the receiver's side of loopback.
