# Sixteen bits for each value

The test network carried 150 to 180 MB/s a machine, so the brief's own rate never ran. Lossless compression gains only 1.2 times on turbulence.
`astype("float16")` halves the bytes too, but overflows at 65,504 and keeps 11 bits.

## The format

Each group of 256 values has its largest finite magnitude as a scale, and each value a code from -32,766 to 32,766. The three other codes are NaN and the infinities.
A power of two as the scale would make the arithmetic exact. But it wastes up to a bit, and with three codes set aside it misses the bound of 2^-15.

## Where it is done

Packing is one more form of a read, beside narrowing and summaries, and is made in the pass that `put` makes anyway. Doing it in the background was not built: it needs a buffer of the full size, and a second pass.

Unlike the other forms, it cannot be left to the worker, and overlapping reads cannot share their common part. Either would let a group depend on other jobs.
One job's fill value of 1e30 would then wipe out the values of another, which had sliced it off. So packed reads are shared only if they are the same.
An alert on a packed array gets the elements, and no summary, so that `x == x.max()` holds somewhere.

Our first reader unpacked a whole part for each task. A stencil or a set of probes would have done that many times, so it now unpacks only the slice that is asked for.

## What it costs

`python -m benchmarks.micro.packing`, in ms of CPU time for 48 MB, as the range of three runs of one process.

| Block | MB sent | Plain copy | Packing | Unpacking |
|---|---|---|---|---|
| float32 | 24.4 | 2.8 to 4.0 | 3.7 to 6.4 | 8 to 12 |
| float32 among ghost cells | 24.4 | 2.8 to 4.0 | 4.8 to 8.3 | 8 to 11 |
| float64 | 12.2 | 2.8 to 3.7 | 3.5 to 4.5 | 8 to 10 |
| float64 among ghost cells | 12.2 | 2.9 to 3.6 | 7.0 to 8.8 | 8 to 10 |

We had expected packing to be no slower than a copy, since it writes less. On one core it takes 1.2 to 2.4 times as long, and most where groups are collected from several rows.
Unpacking includes the fresh pages of its result. A whole run on slow links, and a node full of ranks, have not been timed.
