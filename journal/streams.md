# Whole steps for outside programs

## Problem

A result is gathered on one worker, pickled, and limited to 64 MiB. So a step of 48 MiB took 350 to 1,200 ms to reach an analyst, and one of 128 MiB was refused.
The aim was the time of ADIOS2's SST, 68 to 83 ms, with the promises of a job. **The promises hold, and the time was missed.**

## Where does a step wait for its reader?

Only the bold option in each table was built.

| Option | Why not, or what it costs |
|---|---|
| The reader takes the ranks' tiles from their primaries | It saves the two copies below. But only plain slices could be streamed, the reader would have to undo tiles and narrowing, and its confirmation would be a new kind of commit. |
| A pipeline for each reader | Every worker would run an executor for each reader, and one suspended pipeline would get other steps than the rest. |
| **One pipeline that captures every step** | Any expression works. Second copies, failovers and the memory plan are those of captures, and the wait for a reader is the wait for a recorder. Each step is copied from the executor to the store, and from there to the standby, before it commits. |

The compiler slices the arrays for each reader, and lays the slices end to end in each shard. So a reader fetches only its own bytes, even from a rank that stores in Fortran order.
A stream of large steps gets a quota of two, where a capture gets up to 16. Later steps wait as a loan, like those of any slow job.

## How do the readers meet, and leave?

| Option | Why not, or what it costs |
|---|---|
| A job id made from the stream's name | A later stream of that name would meet the earlier one's items on the workers. |
| A table of readers, renewed by polling | It needs an expiry of its own, and a way to pass a refusal on to the other readers. |
| **Each reader's `Submit` stays open until all are there** | A dead reader goes with its link, a new scheduler hears from all again, and all get the one answer. |

Once the job runs, a closed link proves nothing, since clients dial again. So readers hold the job as a peek's client does, but for 30 s and not 5: a peek can be submitted again, and a stream would lose steps.

## Figures

Two ranks, two workers and one reader on a 32-core virtual machine, with steps of 48 MiB. Each cell is the range of three runs' medians, in ms.
Nothing else ran on it, but its host was busy. SST is one writer with the WAN transport, and took 70 to 84 ms between these runs.

| Version | Delay from `put` | Until the commit | The reader's CPU, as a mean |
|---|---|---|---|
| Captures' way of reading, in slices of 512 KiB | 222 to 686 | 64 to 348 | 131 to 190 |
| Buffers used again, and slices decrypted in their final place | 299 to 554 | 96 to 165 | 129 to 137 |
| That with slices of 2 MiB | 172 to 289 | 53 to 115 | 91 to 110 |
| With slices of 4 MiB | 219 to 264 | 66 to 87 | 108 to 116 |
| The same, shared by two readers | 155 to 188 | 55 to 69 | 53 to 59 |
| With slices of 4 MiB, encrypted 1 MiB at a time and not 256 KiB | 168 to 208 | 54 to 68 | 82 to 88 |

Slices of 2 MiB and batches of 1 MiB were kept, a pair that has no figure of its own. A store does nothing else while it encrypts a slice, and the larger slices were no faster.

A wrong guess: that fresh pages and copies were most of the reader's time. Profiles showed the kernel clearing pages, but once buffers were used again that was only the first two steps, and the gain is within the noise above.
The number of round trips and of segments, each of which the reader confirms with a write, mattered more.

## What would close the gap

The commit alone takes most of SST's time, because SST keeps no second copy. It also encrypts nothing, whereas one thread of the reader decrypts every byte.
That took 30 ms for 48 MiB on a loaded machine. Neither of these was tried:

- Read a shard as soon as it is made, and hand it over once the step commits in the same epoch. That overlaps the read with the second copy.
- Let a shard that is a plain tile share the tile's memory, which saves the copy through the executor.

A link without TLS was ruled out, since the manual promises that analysts' traffic is encrypted.
