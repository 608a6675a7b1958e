# A recorded campaign, and jobs at their planned limits

By the tester `record`, a model, on `194d68c4`, in 55 minutes on four cores. It found bugs 5201 to 5206.

## The record

I took the earlier tester's soak and its NumPy checker. I added a FUSE mount of the contact folder for each machine, a full disk, restarted schedulers, replaced workers, steering, and a checker of the steering values. Only those parts are my own.
Ranks, analysts, the recorder and three machines were separate processes in network namespaces.

| Run | Faults | Steps | Redistributions | Values checked | Longest `put` |
|---|---|---|---|---|---|
| About 32 minutes, in five runs of the simulation | 49 | 2,698 | 55 | 28,099 | 23 ms |
| About 14 minutes, in three, with a slow analysis | 31 | 847 | 19 | 7,599 | 42 ms |

The jobs combined states, lags, windows, particles, captures, a stream, steering and a recording, at two or three priorities. The first run also had peeks and replacements.
The record was held against B1 to B5, G1 to G4, G6 to G8, F1, F5, S2, S4, S8, S9, X2, X3, T1, T2, Q1, Q2, L3, A1 to A3, R1, R2, R4, K1 to K4, P1 to P3, O1, O2 and O4, in the parts that it can show. The canary of G4 and Q2 was only in the first run.
B6, B7, G5, F2, F3, F6 and O3 were not checked. The checker caught the 11 errors that I had time to plant, of its 17.

No value was wrong, doubled or out of order, and all ranks had the same verdicts. Twelve accepted steps failed for the readers of particles, which is bug 5205.
Rank 0's 3,545 readings of the steering values never went back. One alarm was my checker's own, since two steps had the same value.
In the second run the alert had gaps of up to 20 s. The ranks waited 8 to 19 s for a slow analysis at each redistribution, and I did not match each gap to such a wait. So that run says little about F1's times.

## The planned limit

I screened about 170 expressions under `tracemalloc`, and ran about 45 jobs on real workers at the limit that `tailrace plan` names. Most went through a redistribution, and about half also through a restart, a killed worker or a takeover. The ranks were bridges in the script's process.
These runs checked statuses, `since` and memory, and not the values. They gave bugs 5201 to 5204 and 5206.

These held: time averages of a field and of a spectrum, a scan of a lag, a median across ranks, carried windows, both PCAs, captures, a large histogram, eight lags beside another job's slice, large tables, 128 ranks, and 40 and 60 analyses.
Two jobs also held while they saved their states to a disk of 3 MB/s.

## The leads

- A worker that is killed or replaced on a full or hung disk: the cluster always went on, at the latest when the disk did. I did not end a worker that was waiting to join.
- A recipe that runs out of memory as it compiles: confirmed for long axes, as 5204. A mean of `fftn` compiled and ran.
- The states that open saves hold: no harm in two tries.
- Equal recipes of which one skips after `wait_for_analysis`: not seen.
- A job that is replaced as a leg begins: seen once. A lower dict was replaced and soon cancelled, and skipped five steps that a stream got, although the ranks had waited. The skips were reported.
- Bug 4129 showed twice, for dicts at the limit that their refusal named.

## Not followed up

- A tiny job with a sparse matrix reached 104% of its planned 154 MB after a takeover, and two others 97% and 99%. The plan has room only for an idle stand-in.
- Four to eight time averages of a field reach 91% to 95% in runs with a restart.
- Under `tracemalloc`, Dask's `nanvar`, `svd` and `fft` inside `map` take two to three times their estimates, and a product with a complex matrix up to twice.
- Each helper that resumes a state is a process, so 5206 may also strike at `--replace`. On a new cluster it did not, even with a disk that stalled for 6 s.
