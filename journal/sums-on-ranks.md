# Sums on the ranks

The constants under "What it costs", and the sums that they choose, are superseded by [sums-within-the-copy.md](sums-within-the-copy.md).

## Problem

A gyrokinetic code's diagnostics are weighted sums of a 5-D array over velocity. No slice helps, so 0.7.0 copied and sent all of it, where the partial sums are about 1%.
For 48 MB a rank spent 20 to 30 ms of CPU on each step, and held 205 MB of buffers. A plain loop for three moments had taken 0.7 to 1.0 times a copy.

## A sum is a request too

As with [summaries](summaries.md), a program takes either form, and each rank chooses with all jobs in view. A sum travels in an ordinary tile, so leases, second copies and failovers count it once as they do elements.

| Question | Options | Choice |
|---|---|---|
| Who makes a sum that the rank has not? | The reader of the piece, as for a summary. But static operands come in another piece, and the engine's scan would not see the work. | The task that always did. Its first input may turn out to be its answer. |
| How does a read say it? | A form for each rank's slice of the weights would give the scheduler thousands of kinds of rank. | One form for all ranks. The lead's box gives the other operands' boxes, and each rank slices the constants. |
| Is it tiny, as a summary is? | It may be an eighth of the elements. | No. It takes a slot, the bulk link and planned memory. |
| Which sums go? | One budget for all arrays would let a cheap sum pay for a dear one. A step without the cheap one would then send elements that no plan has counted. | Each pass must pay for itself, and overlaps count for the smallest. A test tries all subsets. |
| When is the kernel compiled? | Its code depends on the strides, which show only in `put`. Copying to a dense scratch array would touch 48 MB of fresh pages. | With the contract, for dense C and Fortran order and for any strides. The last serves one put, of 8 to 15 ms, and the right code follows in the background. |

The rank walks in the order that its elements would have travelled in, so no bit differs. That held for 89 of 90 seeds of random expressions and layouts, down to the NaN. The other found [an old bug](bugs/6600-order-of-a-slice-follows-other-jobs.md).

## What it costs

These are CPU ms for one pass over 48 MB, and for the copy that it replaces, in turns on a busy Zen 5. Each is a median of 15, from one run. In C order the velocities are side by side, and in Fortran order they are slowest.

| Sums | One rank, C | One rank, Fortran | Four at once, C | Four at once, Fortran | Chosen |
|---|---|---|---|---|---|
| Three moments of float64 | 1.7, 2.1 | 2.3, 2.3 | 2.2, 2.9 | 3.1, 3.7 | Yes |
| Three of complex128 | 2.1, 2.6 | 2.7, 2.3 | 2.6, 3.3 | 3.3, 3.5 | Yes |
| Three of float32 | 2.6, 2.4 | **4.3**, 2.7 | 2.6, 2.7 | **4.8**, 3.5 | Yes |
| Six of float64 | **4.5**, 3.2 | **5.5**, 3.1 | 3.4, 3.7 | **5.3**, 3.8 | Yes |
| A variance of float32 | 3.5, 3.3 | **3.6**, 2.3 | 3.4, 3.6 | 4.2, 3.6 | Yes |
| Three of complex64 | 3.2, 2.4 | 5.0, 2.3 | 4.2, 3.4 | 5.7, 3.2 | No |
| Two of float64 and an alert | 4.4, 2.4 | 6.6, 2.3 | 4.8, 3.1 | 8.4, 3.8 | No |
| A histogram of float64, or of float32 | 9.4 or 18, 2.3 | | | | No |

**The bold cases break the rule on this machine.** Counts cannot know the array's order, or how many ranks share the memory. The constants suit a copy of 4.8 ms, or 10 GB/s.
A lone rank here copies twice as fast, and the same copy took 6 to 8 ms while other work filled the machine. We chose for the full node, where simulations run, but have not timed the sums on one.
An `OPERATION_BYTES` of 0.6 would refuse three moments of float32 and six of float64.

A histogram costs four to eight copies, so the rule could never choose one. We removed the code that sent them, and the contract gives the reason.

`benchmarks.moments` measures whole ranks. These are ranges over C and Fortran, with one rank and with four, in single runs beside a cluster on the same four cores.

| Three moments | 0.7.0 | Now |
|---|---|---|
| Sent, for float64 and float32 | 100% | 0.59% and 1.17% |
| The rank's CPU ms for a step | 23 to 30 | 4.6 to 6.7 |
| Buffers, in MB | 205 to 256 | 2.4 and 4.8 |
| Stall for float64, in ms: one rank, and four | 3.4 to 4.6, and 5.9 to 6.2 | 3.0 to 3.9, and 5.2 to 5.4 |
| The same for float32 from C | 3.1, and 8.6 | 3.7, and 5.4 |
| The same for float32 from Fortran | 3.6, and 4.3 | 4.9, and 7.2 |

Python's CPU time went from 20 to about 4 ms. Its stalls were timed only while other tests took the same cores, and ranged from 2.8 to 11 ms against 4.5.
A rank that sums pays once for LLVM: 0.1 to 0.25 s in the background, 9 MB of its own, and 67 MB of pages that a node's ranks share.

## What failed

- **More rows at once, tiles and other prefetches in Fortran order.** Eight or more rows were slower, and tiles of 4,096 gained 12% for float32 alone. Fetching 2 KiB ahead in each row gained a tenth for float64, and stays.
- **A fused multiply and add in sums.** It gained nothing for real numbers here, probably since Zen adds and multiplies in separate pipes, and it would have changed bits. With a real weight's imaginary zero skipped too, complex64 went from 3.0 to 2.2 ms in the cache. That skipping changes no bit, and stays. We have not timed it alone beyond the noise.
- **Hiding an alert behind the sums.** Turns of 32 to 448 KiB, and a survey that fetches line by line, took the pair from 5.3 to 4.4 ms at best, beside a copy of 3.2. So an alert on the whole block turns sums into elements.

## Wrong guesses

- **That three moments are bound by memory.** For float32 they take 2.0 to 2.7 ms even from the cache.
- **That starting a kernel is cheap.** With cold caches, a put of three moments of 1 MiB took 245 µs, and its copy 150 to 220. So such blocks are copied. A put of 4 KiB still takes about 100 µs, as in 0.7.0.
