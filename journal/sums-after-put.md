# Sums are made after `put`, by an interpreter

This supersedes [sums-within-the-copy.md](sums-within-the-copy.md), and the kernels of [sums-on-ranks.md](sums-on-ranks.md).
The sums have since moved to [a native thread](sums-in-a-thread.md), which ends most of the costs below.

## Problem

In 0.8.0 a rank made its sums inside `put`, with loops that LLVM compiled in the simulation's process. An analyst's submit could therefore do two kinds of harm.

- An estimate admitted each sum, and could not know the strides. Four layouts took 280 to 540 ms against a bound of 200 ([7411](bugs/7411-a-sum-of-a-transposed-view-overruns-put.md), 8205 to 8207).
- LLVM held the GIL while it loaded, crashed at exit, and in three environments could not run at all (8204, 8208, 8209, 8803, 8808).

## The rule

`put` copies a sum's elements as it would for sending them. The bridge's thread then makes the sum from that copy, without the GIL. The estimate that is left only compares summing with sending, and no bound depends on it.

| Question | Options | Choice |
|---|---|---|
| Which kernels? | Object code from the workers would run code from the network, and still fail under `PR_SET_MDWE`. A few fixed loops would cover only weighted sums. | An interpreter in C, over batches of 512 elements. `bytecode.py` inherits its formulas from the code that writes LLVM's, so complex products and magnitudes round alike by construction. |
| What can it not do? | `exp`, `log`, powers and `hypot` would take 30 to 80 instructions, which is more than sending. | It lacks those, `uint64`, and the extremes of integers other than int32 and int64. The submit knows that, so the plan of memory holds, and the contract names the loop. |
| Where is the copy? | The tail of the step's slot is simplest. But a higher job's sums would then need a whole slot, which a lower job on a slow link holds. | In a pool of its own, and free again once it is summed. Each slot counts one such copy against `buffer_bytes`. Only sums that replace another job's elements on some steps use the slot's tail. |
| And if the piece has those elements too? | Copying twice would double the stall. | A part that holds them all is summed in place. Smaller parts are cut from the copy afterwards. Only a part that lies partly outside the sum's box is copied twice. |
| Which thread? | The native sender would keep the put in C. But a sum would hold up its heartbeats and every link, and frames would need a gate. That was not built. | The bridge's Python thread, which already finished lent arrays. |
| Whose verdict? | One verdict for all jobs let a lower job take a higher one's sums away (7480). | Each priority is judged with the higher ones alone. |

The bits equal a worker's, except for the sign and payload of a NaN, on which two compilers need not agree. `tests/unit/simd/test_interpreter.py` compares every function, type and reduction, in three instruction sets.

## What it costs

These are CPU ms for one block of 48 MB, as medians of 7 on a shared Zen 5 with a load near 40. A range covers C and Fortran order. The copy took 1.8 to 2.3 ms in every row.

| Sums, in the background | float32 | float64 | complex64 | complex128 |
|---|---|---|---|---|
| A mean | 1.6 to 1.7 | 1.4 | 2.4 to 2.8 | 2.4 to 2.9 |
| Three moments | 7.9 to 8.8 | 4.2 to 6.5 | Sent | 6.7 to 7.4 |
| A variance | 6.6 to 7.4 | 3.6 to 4.9 | 7.9 to 9.5 | 5.8 to 6.4 |
| An energy, a density and the peak of `abs` | 6.1 to 8.0 | 3.6 to 4.3 | Sent | 24 to 28 |

Sending 48 MB took a rank [20 to 30 ms](sums-on-ranks.md). So the last row of complex128 gains little CPU time, but sends under 2% of the bytes. With complex64 it is estimated at 137% of sending, and still goes as elements.
The worst layouts tried, with lines of two or three elements, took 70 to 100 ms for 180 MB.

- **Memory.** A rank that sums holds up to four copies of its elements again, as in 0.7.0. A `buffer_bytes` below one step's elements refuses the job. Through a failover the rank holds as few steps as it would with elements.
- **Latency.** A step's summaries leave only after its sums are made, also those of a higher priority. A solver that holds the GIL waits for the sums in `put`, within the 50 ms that it gives the bridge's thread.
- **A higher job can skip beside slow sums.** The bridge's thread casts no vote while it sums. The slowest layout that we found is a C array times a Fortran array, with strides that are powers of two: 0.2 s for 168 MB.
  With a step every 50 ms, a higher alert skipped 14 and 23 of 120 steps. The thread now votes between any two steps' sums, and the alert skipped 7, 7 and 11. With both arrays in C order and a step every 100 ms it skipped none.
  A cure would make the sums in a thread of their own, and let a step's other tiles leave ahead of them. That is not built.
- **The put in C** is not used for a step with sums. So blocks of up to 1 MiB are never summed.

Whole ranks were timed in turn with 0.8.0, three times each, on four cores of a shared machine with a load near 50. Each figure is one run's median, in ms, for two ranks of 48 MB.

| | 0.8.0 | Now |
|---|---|---|
| The main job's stall, which has no sums | 2.62, 2.47, 3.32 | 3.14, 3.05, 2.66 |
| A bare copy in those runs | 3.73, 4.28, 5.43 | 4.82, 4.21, 4.62 |
| Three moments of float64: the stall from Python | 2.61, 2.51, 2.26 | 3.69, 4.08, 3.51 |
| From C | 3.27, 3.49, 3.16 | 4.45, 3.67, 4.55 |
| The rank's CPU time for a step, in both languages | 3.0 to 4.4 | 10.9 to 13.4 |
| The rank's buffers, in MB | 2.4 to 4.2 | 202.5 |

## Wrong guesses

- **That the verdicts could stay as they were.** Once a sum was cheap beside sending, it was also made where 40% of its elements were sent anyway, and `put` copied those twice. Hence the parts that are cut from the copy.
- **That eight seeds of random reductions were enough.** Of 120 further seeds, four had a sum that read one of those cut parts, whose order was not yet noted. Six differed from the workers only in a NaN's bits.
