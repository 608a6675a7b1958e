# Fan-in: coordinators, the status, and resuming

The figures are from `benchmarks.scale` on a busy machine, in single runs.

## A coordinator's links

Every worker told the coordinator of each partition's saved state, and was told which state to go on from. With 1,024 workers it had 1,020 links.

| Option | Outcome |
|---|---|
| Put the news into the progress report | Not built. The coordinator is not the relay tree's root, and steps with state cannot overlap, so each would wait for the scheduler. |
| Route along the relay tree | Not built. It needs no new link, but has up to six hops, and even four workers would pay a hop through the root. |
| The relay tree's shape, turned so that the coordinator is its root | Not built. Coordinators have neighbouring places, so the same workers would be inner nodes of all 40 trees, with other children in each. |
| **Each hop sets one hexadecimal digit of the place to the coordinator's** (a0e761cd) | Chosen. All trees share 45 links a worker. Up to 16 workers nothing changes. |

With 256 workers the coordinator now has 32 links to other workers, with 1,024 it has 36, and with 4,096 it has 47. A worker sends one `Saved` for its subtree, and the first `Ended` of each kind.
The price is up to two more hops each way in every step with state. We did not time that on a network.

A result that is gathered from all ranks, such as a thinned field, still made a star. So small values for the coordinator take the tree too (d426c9aa).
We first tested that with `apply`, and were surprised to count 26 senders among 27 workers: `apply` gathers on the worker with the most input, which need not be the coordinator.
Sending every small value by digits would cure that, but would double or triple the bytes of a transposition. We left it.

The seeded faults ran with a binary tree and with the redirects in a chain. 282 of 284 seeds passed. In the other two, an analysis was suspended while two of its holders
were away. Once the oracle then expected a lag to a step that the analysis never got, and once the scenario did not allow for the suspension.

## The status

A client opened a TLS link to each worker. With ten jobs on 3,584 workers, which the benchmark's faults had left of 4,096, its first status took 18.6 s, and later ones 1.4 s. The dashboard paused for 14 s between two,
and called the cluster down after 8 s.

| Option | Outcome |
|---|---|
| Send the figures up the relay tree all the time | Not built. The root would get 8 MB a second, whether or not anybody looks. |
| Ask down the relay tree | Not built. Its links close at a seal, which is when a status is wanted most. |
| **Ask 64 workers, each of which probes a group on links of its own** (c9bc097b) | Chosen. The client asks directly whoever is left out, so `unreachable` means what it did. |

That alone made it worse: 1.6 to 7.6 s. We had blamed the links, but the cost lay in 160,000 objects for the executors' figures, which were now decoded twice.
Groups then missed their deadline of 0.4 s, and the client fell back on direct probes. With the figures as one NumPy table for each worker, one run state for each group,
and a deadline of a second, later calls took 0.2 to 0.4 s (b5a8ee25).

## Resuming from files

Every worker read the list of all ranks' chunks. Worse, it matched every new lag against every old one, because the lags behind a scan must go on everywhere or nowhere.

| Ranks | Read before, MB | CPU before, s | Read now, MB | CPU now, s |
|---|---|---|---|---|
| 65,536 | 22.7 | 8.2 | 0.44 | 0.25 |

Letting each worker decide from its own chunks would have been simplest, and wrong: under another decomposition, some workers' lags may be covered and others' not.
So that decision is taken on an **outline**, in which the chunks of an array become one box if they tile it. Comparing volumes is not enough for that, since an overlap can
make up for a gap. The check of the ranks' declarations already had fingerprints that tell the two apart. Chunks that overlap were [merged only later](bugs/2902-lagged-stencil-resumes-slowly.md).

The chunks themselves lie in pages of 64 neighbours. A list in each worker's own file would have needed no new file, but the ranks of one worker may lie all over the array.
Writing the index now takes the recorder 2.7 s, and took 1.1 s.
