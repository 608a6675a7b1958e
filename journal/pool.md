# A pool of small clusters serves a scan

## The problem

A cluster serves one simulation. Eight members of a scan on one cluster had 100, 75 and six times 0 of their 100 steps analysed. A cluster for each took 136 processes and 3.8 GB, and nothing joined the results.
A review had compared three designs, and chosen the pool, since it leaves the three state machines as they are. This entry has the decisions inside the pool.

## Who decides

| Option | Verdict |
|---|---|
| A log of assignments, appended by `link()`, as the review proposed | Not built. It grows with the members, and a log that is trimmed lets a slow writer append an old number again. |
| One agent holds a lease, and replaces one small file | Chosen. A plan only hands out memory and cores. Two planners at once can start a member twice, but each cluster has its own leadership log and each recording its own lock, so no result depends on the plan. |

Ages are judged by the file server's clock: a planner compares each file's time with that of its own machine's file.

## Ending a member without losing a restart's steps

A restart may join a cluster at the very moment at which the pool finds it idle.

| Option | Verdict |
|---|---|
| Check, and then `stop` | A step that is accepted between the two is lost. |
| Grant each launch's id before its rank 0 may dial | It needs a lease for launches that die, and a rank that is paused past the lease has the same race. |
| Retire all workers, which stay while anything is unsaved | Safe, but the workers of a dead agent get no signal, and a run that has slipped in skips every step. |
| `Stop` names the placement's version, and the scheduler refuses if it has another | Chosen. It is two lines in the scheduler's shell. The pool judges one placement, by the rule that retiring workers already use. |

## Results that are not kept

Without `keep` nothing may go to disk. Holding such a member's place for good would let one job with a safety alert block a whole scan, and freeing it at once would leave `Pool.table` empty.
So it stays until another member waits, and longer only for an unsaved state.

## What an idle member costs

Each row adds to the one above. They were measured with three members on a machine whose load was over 100, so the times are only rough.

| Way | Private memory of a member | Launch to first `accepted` |
|---|---|---|
| An ordinary cluster of two workers, without a recorder, as the review measured it | 330 MB | 5 s of CPU |
| All processes are forked from one that has everything imported, and so is each worker's own fork server | about 185 MB | 1.9 s |
| The stand-ins are forked too, at 6 MB in place of 31 | about 143 MB | 1.7 to 2.0 s |
| `gc.freeze()` before the forks | no change | |
| `malloc_trim` before the forks | no change, so it was left out | |

I had guessed that garbage collections copied the shared pages. But half of each server's 25 MB is in the C heap, whose holes it fills.

One fork server for all members' executors would save about 4 MB a member, but its end would then touch every member.

## At scale

`benchmarks.scan --members 600 --steps 10`, with 64 at a time, did not end within 250 s in three runs on 32 quiet cores. Each had used about 3,340 CPU seconds by then, and it prints only at its end.
So no figure at scale exists, and it is not known whether the scan was slow or stuck. The largest that has run to its end had 16 members. There an idle member took a tenth of a core, on a very busy machine.

## Left out

The review's collector, which feeds members' results into one more cluster, is not built. `Pool.table` joins recordings instead.

## Watching members that leave

The pool stops a member's cluster as soon as its results are recorded. A `watch` that is a moment behind would then miss the last results, which are the ones that matter after a blow-up.

| Option | Verdict |
|---|---|
| Keep the cluster until every watcher has read it | Not built. A paused terminal would hold a place. |
| Read only the recordings | Not built. It would serve no job without `keep`, and alerts would wait for the disk. |
| Read the cluster, and then the rest from the recording | Chosen. A test pauses the watch until the member has ended, and each result is still printed once. |

The dashboard does the same. A member with a cluster gets the ordinary monitor, and any other the ordinary reader of recordings, of which only the thinned series are kept. So a member's own page is the ordinary page under a longer path.
