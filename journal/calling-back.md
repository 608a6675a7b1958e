# Calling a step back

## Problem

Ranks need no grant while a step comes within an eighth of a second. So when a link suddenly slows down, [one whole step is in their sockets](one-control.md#what-is-left), and TCP keeps the link's queue full until all of it has come.
That took 7 s in the case of [8701](bugs/8701-slow-link-evicts-living-workers.md). Summaries and heartbeats wait in the same queue.

## Options

All but the last were rejected on paper.

| Option | Why not |
|---|---|
| Always grant | A calm link's budget is larger than a step, so it would grant all of it at once. |
| Begin each step with a small grant, and double it | That costs every calm step about five looks of 5 ms. |
| Clamp the free links' windows | No window goes below 128 kB, and a machine has 128 ranks or more. |
| Keep the bytes out of the socket (`TCP_NOTSENT_LOWAT`), and take the grant back | It wakes the rank's thread more often in every step, and a piece of 200 kB still goes out whole. |
| Have the rank pace its socket once it is past its grant | The native thread would need a rate, and would decide something. |
| **Reset the links** | Taken. The rank's kernel drops what it holds, whatever the rank is doing, and the rank already knows how to dial and offer again. |

## The rule

If free ranks' pieces have been on their way for over an eighth of a second, the worker sends each of them a header. A link whose *kernel* has not acknowledged that within 0.14 s and its least round trip is reset, and the ranks lose their freedom.
A rank or worker that lacks a core acknowledges at once, so busy machines cause no reset. A new link is not free, so none is reset twice.

## Figures

A variant of that case had three machines of four workers, and steps of 154 MB every 2 s. One machine's link falls to 60 Mbit/s behind a queue of 1 s. Each cell is one run on four cores of a busy machine.
It has the seconds for which the round trip stayed over 0.5 s, the worst alert in seconds, and the epochs and evictions. Relieving the machine takes one epoch.

| | 96 ranks, packets of 1,500 bytes | 192 ranks, 9,000 | 192 ranks, 60,000 |
|---|---|---|---|
| Before | 6; 2.0; 1, 0 | | 8; 2.9; 4, 4 |
| A reset once three ticks in a row have brought bytes slowly | 0; 0.1; 1, 0 | | 5; 1.2; 2, 0. Then 9; 3.2; 2, 0. Then 4; 1.5; 3, 4 |
| A reset on a late acknowledgement alone | | 6; 1.9; 3, 0 | 15; 5.8; 4, 1 |
| **That, and a new link waits for its first grant** | | 2; 0.5; 2, 0 | 2; 0.3; 2, 0 |

With one of three machines of *ranks* at 100 Mbit/s, the third row's code kept every alert within 0.1 s, with no epoch. So did 192 ranks behind that link, but for one alert of 1.0 s.
**At full width it did not help:** the alert came up to 17.9 s late with four epochs, against 12.6 s and none in 0.8.0. That is not traced.
One guess is that the slow machine's ranks lay on many workers. A rank's share follows its worker's rate and not its own, so a worker with many fast ranks grants a slow one its whole piece.

## Wrong guesses

- The first trigger was the one that ends the ranks' freedom. But a queue that overflows brings most workers nothing in most ticks, so some took 2 to 5 s to notice.
- We took a new link to be granted from its start. It was unlimited until the worker's first header came, a round trip later, and the rank had by then written every step that was due. So each reset, and each epoch, flooded the link again.
  Now the worker speaks first, with the end of the handshake, and the rank begins with a grant of nothing.

## Cost, and what is left

- A reset throws away what has come of each unfinished piece. A rank whose solver holds the GIL cannot dial again in time, and [is spared](bugs/10551-a-reset-strands-a-step-behind-the-gil.md).
- With large packets, the links' first windows alone overfill the queue. Some workers then see their first byte only a second later, and the queue stays full for about 2 s. That ends one epoch.
- Ranks that have grants are never reset. A budget holds 25 ms of the old rate, which is a second if the link falls to a fortieth.
  Resetting those whose grants exceed the present budget was rejected on paper. On a slow link the measured rate often falls to a sixteenth for a moment, and a large piece that is reset again and again never arrives.
