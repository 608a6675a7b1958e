# What a link's end proves, and sending without the GIL

## The problem

A solver that is wrapped by f2py or pybind11 holds the GIL for a whole step. The rank's event loop then runs only inside
`put`. A 48 MB piece needs many writes, each of which needed the GIL, so pieces crawled and the rank looked dead.
Every end of a link was also reported alike, so a local timeout could end a run.

## Sending

| Option | Outcome |
|---|---|
| A Python thread in `sendall` | Not built. It takes the GIL again between buffers and after a delay. |
| Socket buffers that hold a whole piece | Not built. `net.core.wmem_max` caps them, and only root can raise it. |
| A C thread for each link | Not built. Tests and benchmarks run thousands of ranks in one process. |
| **One C thread that polls the links that have something due** | Chosen. An idle link costs it nothing, and a stalled one holds up no other. |

The sender's CPU seconds for each GB, from `python -m benchmarks.micro.links`: loopback, medians of seven, two runs on a busy
machine.

| Piece | Event loop | Native sender |
|---|---|---|
| 48 MB | 0.213, 0.228 | 0.207, 0.221 |
| 4 MB | 0.173, 0.160 | 0.184, 0.161 |
| 1 MiB | 0.223, 0.164 | 0.242, 0.176 |

Those runs keep the sender's threads on one core, as a rank's usually are. Left to roam, the native sender cost 4% more at
48 MB and about 30% more at 4 MB and 1 MiB. We guessed that the timer which woke it was to blame, and gave undelayed sends an
eventfd. That changed nothing measurable, and pinning removed most of the gap, so the cost lies in using a second core.

## Endings

Three things make a local failure look like the peer's close. `tests/unit/net/test_links.py` has a real timeout on a plain link,
on a bulk link, and behind unread bytes.

- The kernel reports a socket's error once. If the native sender gets it, the event loop reads only the end of the stream.
- libuv can report the end of the stream without reading the error, when bytes were still unread.
- A host name with several addresses can refuse on one and time out on another.

So the end of a stream counts as a close only if the socket is in `CLOSE_WAIT` or its error is a reset, and a refusal only if
every address refuses. The price is that a reset of a bulk link sometimes comes out as unknown.

Timeouts for connecting count the times that the loop woke. Counted in seconds, they would all be overdue as soon as a solver
let go of the GIL.

## The contact file

It was read on the sending loop at every dial. With the file replaced by a FIFO, as a stalled file system, one worker's crash
lost steps. The last address is now dialled at once, and the file is read in a daemon thread only after that has failed.
The pause between reads grows to between 5 and 10 s, which for 4,096 ranks is about 550 reads a second in place of 8,000.
Clients do not pause, because they are few and a user is waiting.
