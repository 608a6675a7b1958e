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

## After templates, joining through workers, rule 10 and particles

Commit 1b605d07 against 082635d1, three alternating runs each on an idle 32-core EPYC, with no skip and no wrong answer. The figures are ranges in ms.

| | S, 0.6.0 | S, now | L, 0.6.0 | L, now |
|---|---|---|---|---|
| Stall | 0.51-0.67 | 0.52-0.60 | 30.2-33.3 | 29.4-31.6 |
| Worst stall | 0.88-1.38 | 0.72-2.59 | 32.5-38.3 | 32.9-37.0 |
| Alert | 8.7-9.7 | 9.6-17.7 | 6.4-7.4 | 7.5-8.7 |
| Last result | 31.7-33.4 | 34.7-40.0 | 309-368 | 380-411 |
| A rank's CPU | 2.15-2.27 | 2.32-2.66 | 12.7-13.9 | 19.4-20.2 |
| The workers' CPU | 154-169 | 171-206 | 1,087-1,583 | 1,296-1,357 |
| The scheduler's CPU | 5.0-5.6 | 9.4-11.2 | 19-21 | 46-51 |

So the median stall holds, and the costs above have not been won back.
