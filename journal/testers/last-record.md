# The tester `last`: a record of 30 minutes, and the last fixes

A model tested `f2c4e559` for 35 minutes, and ran some cases again on `09eccf78`. It found bugs 5831 to 5840.

## Finds

Each repeats, and its control passes. A regression is a case that passes on both `f548b603` and `b4ebbfcf`.

| Number | Harm | Regression | What happens |
|---|---|---|---|
| 5831 | wrong | yes | The engine lends a static mask to another appended output. |
| 5832 | lost | yes | A scan with objects as keys fails after a redistribution. |
| 5833 | wrong | no | A leg takes up a module's table that was renamed into place, or removed. |
| 5834 | stops | yes | Ranks die of a gap in a static array if only some blocks move. |
| 5835 | lost | yes | A `chmod` fails a module that has a cache. |
| 5836 | wrong | no | A map changes its meaning through a base class. |
| 5837 | promise | yes | A helper's large table slows each map. |
| 5838 | wrong | no | A window of blocks' values mixes decompositions. |
| 5839 | lost | no | A long job is forgotten as it ends, and a killed run counts as closed. |
| 5840 | lost | yes | A map that times itself and its blocks fails after a redistribution. |

The cases of 5831, 5832, 5834, 5836 and 5837 passed on `09eccf78`, once each.

## The record

I used the tester `record`'s harness and checker, and added full disks for the recording and the contact file. The checker caught all 14 planted errors.
It crashed on the last leg's results. I made it go on there, and those results are judged below.

The ranks put for 1,818 s, in four runs on four workers: 2,639 steps, of which 2,286 were accepted, 350 skipped and 3 left open by kills. There were 106 redistributions and 264 jobs.
It checked 43,875 results with 34,409 values, of which 4,098 were streamed. It also checked 354 captures, 43 peeks, 20,631 results read again, 10,472 recorded rows and 2,638 readings of steering.

The 41 faults were 14 kills or power losses, 5 pauses, 7 one-way cuts, 3 other cuts, 5 full disks, 3 replaced or retired workers, a restarted scheduler, and 3 of damaged bytes or resets. The longest time between two was 116 s.
Just after the end I saw CI's processes on my cores. The last run recovered slowly, so it gives no verdict on times.

| Promise | Verdict |
|---|---|
| B1, B2, G1, G2, S4 | Held. No result was lost, failed, doubled or shown to be wrong. |
| B3, G3, S1 to S3 | The longest `put` took 15 ms, and all ranks agreed. In 8 steps, of legs for which the ranks did not wait, a job skipped what an equal or lower one got. |
| B5, G4, Q2 | Held: no canary of an unread cell or column in 161 MB. |
| B4, O6 | Workers stayed at or under 27%. Memory was never tight. |
| G7, K4, X3 | Held through three restarts, but for the first lead below. |
| G8, F1, F5, O1, O2 | The cluster went on by itself after every fault. After one pause it was not steadily healthy within 60 s. F1's seconds were not judged. |
| K1 to K3 | Held, with a killed recorder and full disks, of which the recorder told. |
| S8 | Held. |
| S9, P4 | Broken: 5839. All that was read again was unchanged. |
| T1, T2, X4 | Held. |
| R1 to R4, A1 to A4, Q1, Q3, Q4 | Held, for the kinds in the load. |
| P1, P2 | Dicts and streams began up to three steps late, as P2 allows. See the third lead. |
| O4 | Both retired workers left with status 0, and cost no result. |
| All others | Not checked. |

## Leads from the record, each seen once and not repeated

- The leading scheduler was killed late in leg 22 of the last run, and legs 23 and 24 were wholly `skipped` for the kept recipe. Its next results said that the value "lacks steps from 2590 to 2613", although those were skipped. Its lags warmed up again, so two states lack one and two accepted steps, and say so. The recorder said that those legs were "not recorded to its end".
  The checker cannot follow this, and flagged one PCA value as wrong after it had lost its own state. The time average's last value was right by hand, over all four runs. The last few values of that PCA and of a window's sum are unchecked.
- The kept recipe skipped 116, 30, 139 and 284 steps in the four runs, of 613 to 760 each. Recoveries took 11 to over 60 s late in the last run. That may be the shared cores, or a cost that grows with the legs.
- A dict that replaced another during a retirement began at step 2247, where the old one's last result was 2245.

## Tries that held

- Of 44 kinds of map and scan, with caches, counters, locks, local classes and sets, 43 went on after a redistribution. The other is 5832.
- Seven uses of operands from h5py and netCDF4 went on. Nine of twelve maps that load a file failed as they should, and all twelve on `09eccf78`.
- 21 imported modules were tried with an edit, a touch, a `chmod` and a rename, which gave 5833 and 5835.
- 18 analyses of blocks' values ran through eight decompositions, as a dict and a recipe. Only the two windows of 5838 were wrong.
- Shards in two processes agreed on an `einsum` and on a scan over a set.
- Three runs of 40 legs with three zipped shards, a killed worker and a killed scheduler gave 198 steps in order, with 133 right values. Six earlier runs had a mistake in my own data, and show only the order. Four runs with an idle reader lost nothing.

I did not try another release of Dask (5634), the case of 5631, or the earlier testers' leads.
