# Keeping sums within the copy's time

This is superseded by [sums-after-put.md](sums-after-put.md).

## Problem

A rank may sum only where that costs `put` no more than the copy. The [first constants](sums-on-ranks.md#what-it-costs) suited a full node, which nobody had timed.
Three moments of float32 from Fortran took 4.9 to 7.2 ms against 3.6 to 4.3 ([6680](bugs/6680-sums-take-longer-than-the-copy.md)).

## Options

**A faster loop.** In Fortran order the running sums do not fit in the first cache. A plain C loop over tiles of 1,024 results, two rows at a time, took 2.1 to 2.6 ms against a copy of 3.2 to 3.9.
The compiled kernel in the same tiles took 3.5 to 4.6 against a copy of 2.4 to 2.6, where it takes 4.6 to 5.2 without them. Its machine code looks sound, and we did not find the cause of the gap.

**A rule that knows the order.** The scheduler plans memory before any `put` has shown an order, and a later `put` may have another.

**A rule for the worst case.** We chose this, since the stall comes before the bytes sent. Its price is that two or three moments of float32 go as elements, also in C order on a full node, where they might have paid.

## Measurements

These are the time of `Cut.fill` over that of the copy, for one block of 48 MB on one core of a busy Zen 5. Each is a ratio of medians of 9, taken in turns from a cold cache. A range covers two runs.

| Sums | C | Fortran | C with ghost cells | Fortran with ghost cells | Still chosen |
|---|---|---|---|---|---|
| One moment of float32 | 0.8 | 1.05 | 0.8 | 0.6 to 0.7 | Yes |
| Two | 1.0 | 1.6 | 0.9 | 0.7 | No |
| Three | 1.3 | 2.4 | 1.2 | 1.1 | No |
| Three of float64 | 0.8 to 0.9 | 1.0 to 1.2 | 0.9 | 0.9 | Yes |
| Four | 1.0 | 1.3 | 1.0 | 1.0 | No |
| Six | 1.3 | 1.9 | 1.2 | 1.4 | No |
| Three of complex128 | 0.8 to 0.9 | 1.1 | 0.9 | **1.3** | Yes |
| One of complex64 | 1.1 | **1.25** | 1.0 | 0.9 | Yes |
| Two | 1.0 | 1.6 | 1.05 | 1.0 | No |
| `abs(z) ** 2` of complex64 | 0.9 | 1.5 | 1.0 | 0.8 | No |
| A variance of float32 | 1.1 | 1.6 | 1.2 | 1.8 | No |
| Of float64 | 0.9 to 1.0 | 1.05 to **1.2** | 1.0 to 1.1 | 0.9 to **1.3** | Yes |
| Of complex128 | 0.9 | **1.2** | 1.05 | **1.4** | Yes |
| Float32 along an axis of 16 | 2.05 | 1.45 | 1.6 | 1.0 | No |
| Float64 along an axis of 16 | 0.95 to **1.3** | 1.05 to **1.4** | 1.1 to **1.4** | 0.8 to 0.9 | Yes |
| One moment of float64, reversed | 1.4 | 2.2 | 1.9 | 2.5 | No |

So the counts had also missed large partial results and reversed arrays, and had charged a complex value's real weight as a complex one.

The bold cases remain above this copy, which goes to the same buffer each time. A rank's real copy was slower: with two Fortran ranks, `benchmarks.moments` gave these stalls in two alternating runs.

| Three moments | 0.7.0, ms | Now, ms |
|---|---|---|
| float64, as sums | 4.6 and 4.5 | 2.8 and 3.3 |
| float32, as elements | 3.4 and 4.0 | 3.0 and 4.3 |
