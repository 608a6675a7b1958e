# An analyst with one port

## The problem

Analysts read results from the workers, so that the scheduler never carries them. An SSH tunnel to a login node leads to one port. Through it a job could be submitted, but nothing could be read,
and `tailrace watch` waited for 75 s without a word about the worker that it could not reach.

## Options

| Option | Outcome |
|---|---|
| The scheduler passes messages on | Not built. Every result would be decrypted, parsed and encrypted again in the loop that also admits steps. |
| Threads in the scheduler copy the bytes | Not built. They would take its GIL for every read. |
| A separate command on the login node | Not built. It is one more thing to start, and it needs the token there. |
| **The scheduler hands the socket to a child process** | Chosen. |

No new message was needed. The analyst proves the token for the use `GATEWAY` under the worker's name, and the scheduler finds out which of its workers that proof fits.
So the port leads only to present workers, and only for those who have the token. TLS then runs from the analyst to the worker, and the child sees neither the token nor the contents.
The child imports nothing of Tailrace, starts on first use, and ends when the scheduler's end of their socket pair closes.

## Choosing the way

We first meant to use the gateway whenever the dialled address was not the scheduler's own. That misses a firewall which lets only the scheduler's port through.
So a client tries a worker's own address first, and the gateway if that fails. Once it has needed the gateway, it tries that first. A worker that it has reached directly is never asked
through the gateway, so an ordinary crash adds nothing to the scheduler's work. Where packets are dropped silently, the first request waits 1.5 s.

## Cost

Reading a result of 48 MB twenty times over loopback, in three alternating runs on a busy machine:

| | Directly | Through the gateway |
|---|---|---|
| MB/s | 285, 278, 209 | 263, 258, 168 |
| The scheduler's CPU time meanwhile, ms | 30, 20, 40 | 30, 30, 50 |

The scheduler's time is that of its idle ticks. `tests/promises/short/test_networks.py` reads a result through the gateway while the scheduler is paused.
A large value comes in slices of 512 KiB, one for each round trip, which will bound the rate on a long path. We have not measured one.
