# What did checksums, reservations, final offers and stand-ins cost?

0.6.0 (`082635d1`) and `8b7e18c3` ran in turn, three times each, on an otherwise idle 32-core AMD EPYC virtual machine. The commands are those of [the manual](../docs/performance.md)
for the shapes S and L. Each cell has the three runs, in ms. No step was skipped, and every answer was right.

| Measure | S, 0.6.0 | S, now | L, 0.6.0 | L, now |
|---|---|---|---|---|
| Stall, median | 0.56, 0.69, 0.57 | 0.56, 0.60, 0.60 | 34.7, 34.5, 32.5 | 36.3, 33.5, 34.1 |
| Stall, worst | 0.96, 0.96, 1.88 | 1.71, 1.83, 2.79 | 40.0, 40.8, 35.7 | 39.5, 43.6, 46.4 |
| A rank's background CPU, median | 2.3, 2.6, 2.3 | 2.8, 2.7, 2.7 | 14.4, 14.4, 13.8 | 22.0, 21.2, 20.7 |
| The alert, median | 9.7, 10.5, 10.3 | 19.1, 11.2, 11.6 | 7.2, 8.7, 7.3 | 8.4, 8.3, 8.0 |
| The last result, median | 33.2, 33.7, 33.2 | 40.7, 38.8, 39.3 | 365, 374, 347 | 395, 403, 426 |
| The largest worker, MB | 261 | 303 to 306 | 2,442 to 2,477 | 2,489 to 2,499 |
| All ranks, MB | 833 | 1,111 | 6,244 | 6,244 |

The median stall is unchanged. Its worst case, the delays and the ranks' background CPU are all worse, and work on speed starts from here.

The changes were not timed one by one in this comparison. A rank's 7 ms more on L is probably the checksum, although [that alone measured 1.7 ms](damage.md).
The ranks' memory on S is probably the buffers for [offers that reach further ahead](offers.md). That entry also has the top rate on S, which is 47 steps a second where the manual has 60.
