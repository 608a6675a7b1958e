# Who serves, and how long a silence may last

## Problem

An accusation ended the epoch, eleven unnamed criteria picked a culprit, and a term on a blocklist said when to try it again. Timeouts doubled only after three evictions in a row.
So the cluster learned that the network was slow by evicting healthy workers, and each eviction sent a backlog through the same full links. It never learned that an install was slow.

## Choice

Workers measure, and the scheduler judges. A worker reports which peers are silent, a few that it hears, its round trip, and how long its last install took.
It goes on probing a silent peer across epochs, so a cut is a standing measurement and needs no memory in the scheduler. One pure function turns that into who serves, by three named rules.

The judging had to move to the scheduler because of TCP. A worker behind a full queue gets its acknowledgements late, so after one timeout its kernel sends nothing new.
To its peers it looks just like a worker that has gone deaf. Only the worker itself sees that data is pouring in, and it can say so once, on a link that was idle.
Its link to the scheduler is such a link. The root's is busy, so the root keeps a second one.

## Results

These are real processes in network namespaces, with steps of 5 s. Each figure is from one run, on 32 cores with a load average between 5 and 70.

| Case | Before (e20ea7eb) | After |
|---|---|---|
| Six links carry 70% of the need, behind queues of 2 s | 7 evictions, 14 of 31 steps, the alert up to 24 s late | No eviction, 18 of 31 steps, 2.5 s. The links were 98% busy. |
| The same, and a worker is killed | 31 epochs, the alert 89 s late, and the run did not end | 1 epoch, 15 of 32 steps, 6.9 s |
| Every worker takes 5 s to install, and one is killed | 12 epochs in 60 s, and no step | 2 epochs, 1 step skipped, the alert 10 s late |
| One worker takes 5 s | 14 epochs and 4 evictions | 4 epochs and 1 eviction |
| A worker of eight dies at 85% of the links' capacity | 4 of 23 skipped | 4 of 23 |
| The whole network is down for 20 s, with steps of 1 s | Results 2.4 s after its return | 1.9 s |

In the fifth row, 16 heavy ranks are left on 7 workers, so two workers have three. Their links carry 82% of that, which is 4.1 skips in 23.

Nine runs of the first two rows with the final way of noticing a queue had no eviction. The alert's worst delay in them lay between 2.5 and 9.4 s.
In two of them the balancer took some links for slow ones, and moved ranks. One of those used only 77 to 87% of its links.

True faults are noticed as soon as before. This is the alert's worst delay in seconds, for two faults of each kind, with steps of 0.5 s on links that are 70% full. Both versions ran at the same time.

| Fault | Before | After |
|---|---|---|
| Kill | 0.57, 0.95 | 0.46, 1.01 |
| Pause | 2.32, 2.72 | 1.97, 2.22 |
| Cut | 2.56, 2.69 | 2.65, 2.72 |
| It hears nothing | 3.09, 2.90 | 2.08, 2.89 |
| It hears no worker | 2.08, 3.07 | 2.32, 2.14 |

## What failed

| Attempt | What happened | Now |
|---|---|---|
| A queue shows as data with no heartbeat among it. | A queue that grows over seconds lets heartbeats trickle through. Two runs in seven ended an epoch, and one of them evicted three workers. | It shows as data while even the freshest echo is old. |
| A worker takes its warning back as soon as the data stops. | Six workers sent the scheduler about 1,400 messages in three minutes. | Once echoes have confirmed the queue, the warning holds for 30 s: 10 to 14 messages. |
| While nobody hears anybody, nothing is decided. | The first heartbeat to get through ended that state, and all other silences were then overdue at once. | After such a gap, the others get a second to follow. |
| A worker that the second copies need always returns after 3 s. | With trouble that no probe shows, the simulator had 12 evictions in 40 s. | That holds only until two returns in a row have come to nothing. |

## Not built

| Option | Why not |
|---|---|
| A thread that sends heartbeats during an install | It needs its own port or its own links, and one call that holds the GIL still silences it. Measuring costs one needless failover, the first time. |
| Counting TCP's retransmissions as signs of life | A deaf worker retransmits too. By TCP's back-off, it would keep its work for about 4 s. |
| Heartbeats over UDP | They need their own authentication and open ports. |
| Every worker probes every other | At 256 workers, a lost machine would set off thousands of handshakes. Three witnesses show the sides. |

## What is left of the old

A probe says that a path works now, and not that it will last. So there is still a wait after a loss, which doubles (`outages.py`, 29 lines).
Ranks cannot probe while a solver holds the GIL, so their detours end by that wait alone, which is a trial by another name.

The takeover and membership code was meant to end smaller than in 0.6.0, and does not. It had 2,544 lines there, 3,105 with the leadership log and the stand-ins, and 3,061 when this landed, about 100 of them new for forming runs.
Those are the scheduler's `membership`, `recovery` and `leadership`, its state machine and shell, and `worker/cluster`, without the rendezvous, the relay, surveys and downloads.
