# Whom to evict

## Problem

Results must resume within 3 s of a pause or a cut, including a cut that only one peer or only the ranks can see. A busy
machine must not evict anybody.

The rules between workers have since given way to [one function of measurements](who-serves.md), and those about ranks to detours and lifelines ([evidence.md](evidence.md)).

## Choice

Whoever has a link watches it, and accuses after 15 silent ticks of 0.1 s. Ticks, not seconds: a process that was starved
itself has counted few of them. A worker answers a rank's heartbeat only while it hears that rank, so one test covers both
directions. With 4,096 ranks and 256 workers on 32 cores there was no false eviction.

An accusation only starts a seal. A worker that does not answer is left out. Among those that do, the one at odds with the
most others is benched. It keeps its copies and hands them over, so a wrong guess costs time only.

## What failed

| Rule | What happened | Now |
|---|---|---|
| Do not wait for the accused's report | A deaf worker accused all its peers, and they were evicted two at a time. | An accuser has to answer the seal itself, and the accused get 0.3 s. |
| Believe every rank | One rank cut off from all workers caused 39 evictions in 60 s. | A rank is believed about two primaries, until all ranks are present again. |
| A rank that does not come to its new primary is dead | A simulation stopped in a debugger was aborted because a worker joined. | Its former primary vouches for it. |
| Bench one worker at a time | Two workers of one machine that was cut off from the ranks swapped places every 1.5 s, and a 25 s cut stopped results for 26 s. | A machine's workers may be benched together, which took 3.8 s. They now go in one epoch, if none hears its ranks. |
| Back off for up to 120 s | After four short cuts the cluster was not whole for over a minute. | 45 s. |

When the seal's grace of 0.3 s came in, recovery from a pause went from 1.5 s to 3.0 s, and we looked for a second epoch.
There was none. The reader timed out on its paused keeper, asked the scheduler a moment too early, and sat out a second
timeout on the same keeper. It now keeps asking while a poll is overdue.

## Saturated links

With more offered than the links carry, healthy workers were evicted: 17 times in 42 s with the ranks' links capped, and 9 times
in 37 s with the workers'. Each eviction sent pieces again, through the same link. The store's holding back of large
pieces was not to blame: the silent sockets were all being read.

`TCP_INFO` gave the cause. Dozens of flows share a full queue, one loses a packet and then its retransmissions, and the kernel waits
0.23, 0.46 and 0.92 s. The heartbeats are behind the piece. Of 67 silent rank links, 55 were in that state. Between workers, half
were still waiting for a lost SYN, because every epoch dials afresh just as pieces are sent again.

| Option | Evictions with 64 ranks behind one 400 Mbit/s queue |
|---|---|
| One rank's word is enough | 15 in 25 s |
| A longer timeout | Not built. The back-off doubles without limit, and every true fault would wait longer too. |
| Heartbeats over UDP | Not built. It needs its own authentication and open ports. |
| Timeouts that grow after a near miss | Not built. A solver that holds the GIL has a near miss on every step. |
| Most of a worker's ranks must agree, or one must be silent for 7.5 s | 7 in 25 s. One flow did starve that long, and its eviction set off the rest. |
| **The same, and a worker answers every rank of a machine that it hears** (88069cc) | 0 in three runs of 40 s |

Between workers, a peer now counts as heard on any link, large payloads have a link of their own, thin streams retransmit without
back-off, and a new epoch allows for one lost SYN. On virtual machines 88069cc took the two cases above to 0 and 2 evictions, and the
second from 10 to 24 accepted steps of 40.

The price is a slow answer to a rare fault: a cut between a worker and a few of its ranks takes 7.5 s, or up to 38 s.

Patience then broke three things that had relied on a quick verdict. None showed in 2,000 seeds; a review and the fault test found them.

| What happened | Now |
|---|---|
| A rank whose link had closed was given up on after 5 s, before its complaint counted. The run ended, and ten accepted steps were lost. | One rank is believed while any link is known to be closed. |
| A closing rank gave up after 5 s, so its run never ended. | Its patience follows from the same constant, and the timeouts stand in one list. |
| Each epoch reset a peer's count of silence. With a job every 2 s, a 15 s cut stopped results for 15 s. The flaw was older, at 0.5 s. | The count outlives epochs that keep the same workers: 1.7 s. |

## Storms

A fault test with 20 workers on 6.3 Mbit/s links, behind queues of 0.37 s, had 38 evictions in 70 s and no result meanwhile. Two workers
took turns. We had let each eviction free whoever was on the bench, since the earlier one might have been the wrong party to the same
dispute. The simulator then showed that it needs no slow link: two workers cut off from their peers stopped all results for good.

| Option | Two workers cut off, simulated | The slow links, one run each |
|---|---|---|
| Each eviction frees the bench | No result in 60 s | 38 evictions, until the ranks left |
| It does not free one that was at odds with several others | Over 70% of the steps | 84 evictions, and no result in 300 s |
| The same, and timeouts double from the third eviction that follows another within 4 s (dad8226) | The same | 4 evictions, and the run ended by itself |

We expected the second row to cure both. It spread the storm over more workers, because each eviction moves a backlog through links that are
already full. Longer timeouts had been set aside above for slowing every true fault. Tied to a storm they slow none but those of the next
minute. That run still had a gap of 116 s, and `close` timed out: its links carry three quarters of what the ranks put.

A review of that found three faults in it, and one older. We had taken a test that passed for a rule that was right.

| What happened | Now |
|---|---|
| Three link resets, each after the last one's repair, raised the timeouts, and one more every 35 s kept doubling them. A pause then cost 13 s. | Only a storm's evictions raise or prolong the patience. See below for what a storm is. |
| A cut-off worker doubted its own links later, but gave up on a rank as soon as before. It ended the run, and a step was lost. | The rank's timeout grows with the rest. |
| At 16 times, closing ranks gave up before their paused primary was suspected. | 8 times at most, and a seal waits no more than 0.8 s for a suspect. With 4, a simulated network of 4 s bursts never settled. |
| One machine with several workers reached no other worker. Its second worker tied with a healthy one, so they took turns, with no result in 150 s. | A culprit's neighbours in the same dispute go with it, and a tie goes against the machine. The gap is 1.7 s. |

We first told a storm by time alone: evictions less than 3 s apart, the length of a first bench (9adeec6). Real storms came 2.4 to 3.9 s apart, and
two runs on the slow links had 7 and 28 evictions. No threshold parts those from faults that follow a repair. What does is that after a true
fault, results come again. So a storm is now three evictions with no result between them, and two runs had 5 and 6.

## Still open

Two workers that both reach no peer can still look like a storm, as they are tried again in turn. In 150 simulated seconds 534 of 750 steps
were analysed, with one gap of 34 s.

A POD that sends 23 GB of state a step between 256 workers had 9 evictions of healthy workers in 60 steps, and 2 in 45 steps once
state had its own link. Those are single runs. In the second, no store's loop was ever 0.8 s late, so the silence was the network's.
