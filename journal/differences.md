# Placements as differences

## Problem

[Redirects](broadcasts.md) had taken the placement's bytes off the scheduler, but every worker still got all of them. With 65,536 ranks on 4,096 workers
and ten jobs, `benchmarks.scale` counted 4,730 MB for one failover.

It also showed something that earlier probes had hidden. A seal listed the placements that the scheduler knew, and a report left those out. The probes let one worker
answer a new scheduler first. If all register at once, all are sealed before any has answered, and each sends its megabyte. With 3,584 workers that came to 4,150 MB and 148 s of
decoding, and broke the promise that the scheduler's bytes grow no faster than ranks plus workers.

## Options

| Option | Outcome |
|---|---|
| A difference for each field: the members that left, a renumbering, the ranks that moved | Not built. `Placement` has many long fields, and they keep changing. A forgotten field would be a silent error. |
| Name workers by numbers that never change | Not built. Every list by worker would have holes. |
| `zlib` with the old placement as its dictionary | Not built. It looks back only 32 kB. |
| **Zstandard with the old message as its dictionary, and workers that keep their places** (827143b6) | Chosen. It is 50 lines, knows no field, and its checksum would show a wrong base. An amendment goes the same way. |

Both sides keep the encoded bytes as the base. Encoding the decoded placement again would differ wherever a float field had been given an int.

## What each part gave

| Change | One failover, 65,536 ranks |
|---|---|
| Before, with ten jobs | 4,730 MB |
| Differences and stable places, with one job | 95 MB |
| `former_holders` leaves out the present pairs, with ten jobs | 4.2 MB, or 1 kB a worker |

We had expected the second row to be the last. But the first failover after a submit listed all 4,096 pairs of holders by their random ids, in an order that the base did not have.

A report now has only the placement's heading, and a new scheduler fetches the rest from one worker. Its traffic is 28 MB, most of it the ten jobs' documents.
The loss of an eighth of the workers moves 8,192 ranks, and costs 93 MB. The first epoch has no base, and costs 293 MB. So the redirects stay, and
the workers that need a whole placement have a tree of their own.

## The scheduler's CPU

These figures are from profiles, which slow Python down, and are for one failover.

| Cost | Before, s | Cure |
|---|---|---|
| `max()` of all workers inside two comprehensions over all workers | 0.4 to 0.8 | It is taken once. |
| Decoding and freeing 4,096 copies of the run state | 0.5 | A seal says which run state the scheduler has. A new scheduler has none, and still pays. |
| Spreading the same tables over the workers 1,022 times | 0.4 | Each plan does so once for a table, and not at all for an empty one. |
| Handing 65,536 ranks to the workers that they already have | 0.055 | NumPy does it in 0.018, with the same result. |

In two runs on a busy machine, a failover then cost the scheduler and a worker 0.89 and 0.95 s together, and a new scheduler took 3.3 and 3.4 s, against a goal of 2.
What is left has no single cause. A failover makes three plans of memory, a submit four, and a dozen functions walk all workers once.
All of that lies in one turn of the event loop, so the goal of 0.2 s for a block is missed at this size. Meeting it needs a plan that is kept from one epoch to the next.

## The log and the stand-ins

With 4,096 workers an entry has 1.8 MB. It takes 5 ms to encode, and 50 ms to decode on each read, every 2 s. We left that.
Choosing the stand-ins' hosts took 4 ms, and was done on every tick and for every answer to a canvass. It is now done once for a roster.

A stand-in called every worker before it claimed the cluster. Against 4,096 scripted workers on real sockets that took 2.9 s of CPU, with a block of 1.4 s.
It now calls 256 workers, or one in each failure group if there are more groups. With 512 machines it takes 0.17 s, with a block of 0.08 s.
A sample can only misjudge a cut that runs through the groups, and a claim is safe whatever it is based on.
