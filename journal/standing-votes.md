# Standing votes

## The problem

[A resting rank](quiet-rank.md) still woke Python once in a step, for the schedule that commits one step and offers another. That was 1.0 of its 1.7 ms, and cost its primary a `Got`, a schedule and a status.

## The design

A rank that has been offered an unbroken row of steps, and has slots to spare, reserves up to seven more. Its status says so in a `StandingVote`.
Its primary then votes for it on routine offers of those steps, and holds its schedules and `Got`s back. The scheduler knows nothing of this, and offers reach as far as before.

We had thought that taking such a vote back needs two phases. It needs none, with this rule: **a standing vote names the latest schedule that the rank has heard, and ends with the next that the primary sends.**
That schedule lists every offer that the vote was cast for, so the rank frees the other steps as it always has. A vote that crosses a schedule names an older one, and is never cast.
A new primary starts with no vote. An offer that the old one cast it for is admitted only if every worker knew of it, so it is in the new epoch's schedule.

| Case | Rule |
|---|---|
| Only the higher priority is offered the step | The primary casts the vote only for offers to all that ask, so the rank never sends a tile that has no room. |
| No offers come | The primary sends the same schedule again just before those steps. Our first version copied them, which its own test found. |
| The report's `low` would stand still | The primary moves it by the rank's pieces, as far as the rank knew the verdicts. |
| The simulation waits, closes or calls `statistics` | The rank drops the vote from its status, and gets the schedule at once. |
| It merely stops putting | The schedule goes after 5 s. So `accepted` can come that much later than before. |
| Ranks wake on different steps, and each delays an allreduce | Votes end at multiples of their length. |

The native thread also no longer wakes for a piece's confirmation. It reads that with the next heartbeat, unless the link has had grants or damage.

## What it gained

One rank of S had a core to itself on a busy Zen 5, and put every 0.3 s. These are single runs, in ms for a step, whose answers were not checked.

| | Before | With standing votes |
|---|---|---|
| Python | 1.05 | 0.20 |
| Its wakings | 1.1 | 0.12 |
| The native thread | 0.84 | 0.72 |
| Buffers, MB | 8 | 10 |

Leaving the confirmation took the native thread from 4.0 wakings to 2.9 on pieces of 4 kB, also at a shorter period. Its time hardly changed, from 0.44 to 0.42.
On a quiet host, `benchmarks.live --shape S` gave 0.71, 0.63 and 0.68, against 0.7.0's 2.13, 1.99 and 2.04. Those are medians, and so leave out the steps on which Python wakes, which took 2.5 to 3.4. **The goal of 0.5 is missed.**
Nearly two thirds of the native thread's time is `sendmsg`, with the receiver's side of loopback.

## Where it does not apply

A rank needs slots beyond the 6.5 s of offers. By default that takes pieces under about 3 MB at one step a second, and fewer than about nine steps a second. Pieces of 4 MiB or more and particles never get one.
A vote that counts on an earlier step's buffer would need no slot. But a burst of puts during a failover would then break either the promise or `buffer_bytes`.

It does not end bugs 127, 128 and 2964. Those concern failovers and invitations, which a standing vote leaves to Python. So the starvation detector stays too.

`benchmarks.allreduce --rounds 18` ran once, on a host that was short of CPU. Its loss of 1.8%, with a standard error of 1.5, says nothing about the goal of 0.5%.

## Large pieces

One rank of L took 9.5 ms in the native thread and 2.1 in Python, against 19.8 and 3.8 in 0.7.0, in one pair of runs. [The cheaper tag](cheap-tags.md) is in that, and is about a seventh of the thread's time. The rest is TCP.
A bare C loop sent 48 MiB over loopback with Reno. These are the sender's ms of CPU, as medians of 11 in each of three runs.

| Call | ms |
|---|---|
| `send` | 11.0, 10.5, 10.8 |
| `MSG_ZEROCOPY`, which loopback copies after all | 11.9, 11.7, 12.2 |
| **`vmsplice` with a pipe of 256 kB**, as the product does | 6.5, 6.7, 6.3 |
| The same with 1 MiB | 7.2, 4.8, 6.7 |

So the thread is near loopback's floor, and nothing was changed. Tagging while the copy is hot would move that time into `put`, and was not built. Python still wakes 2.5 times in such a step.
Telling the ranks of a changed `intake_s` only when it differs by a quarter gave 1.25 wakings against 1.5 on pieces of 4.8 MB, in one pair of runs, and was dropped.
