# 1067: The band makes most transposed views slower

State: fixed. Harm: promise. Found by the tester of the rank's and the client's fixes.

## How it showed

With its last two axes swapped, 120 MB of uint8 took `put` 300 to 500 ms of CPU, and 110 to 180 in 0.5.0. Most views of floats took two to four times as long as before. It came from the fix of 510.

## Cause

That fix was measured on one shape, whose sides are powers of two. It took a band even where a row's lines stay in the cache. The band was filled eight elements at a time, with a call of `memcpy` for each element of one or two bytes.

## Fix

A band is taken only if a row's lines would not stay in the cache, or if the elements have one or two bytes. It is filled in squares that are transposed in registers.
A plain copy's band is the piece itself. The case's puts take 29 to 58 ms.

The native copy alone, in ms of CPU on a crowded machine, with the last two axes swapped:

| Array | 0.5.0 | With 510's band | Now |
|---|---|---|---|
| uint8 (30, 2000, 2000) | 174 | 493 | 37 |
| uint8 (40, 2048, 2048) | 448 | 631 | 61 |
| float32 (500, 300, 300) | 54 | 180 | 51 |
| float32 (44, 1024, 1024) | 246 | 124 | 56 |
| float32 (2, 4500, 4500) | 119 | 226 | 54 |
| float64 (46, 700, 700) | 34 | 154 | 38 |

Of 24 shapes, copied and surveyed, none was slower than in 0.5.0 by more than the noise.

## Test

`test_a_transposed_array_of_bytes_is_not_copied_byte_by_byte` in `tests/unit/bridge/test_copy.py` compares CPU times, on x86-64 only. The ratio is 1.3 to 1.9, and 5.9 to 7.8 without the fix. Its first limit of 8 let the bug pass, so the limit is 4.
`test_an_array_whose_rows_would_crowd_each_other_out_of_the_cache_is_packed_in_any_order` checks the values.

## Cost

About 60 lines of C. The squares use SSE2, and other processors get a plain loop. Built on x86-64, that loop had a ratio of 5.5 to 6.9.

## What did not work

Leaving the band out where the lines stay cached, with fixed-size copies for small elements, was not enough. Five of the shapes still took up to twice as long as in 0.5.0, and bytes took 200 to 320 ms.
