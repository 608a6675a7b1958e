# How is a silent fault noticed in 0.4 s, without evicting a busy worker?

[Excuses](excuses.md) have since ended the cascades that this entry tells of.

## The problem

A paused worker or a cut machine made the alert 1.8 to 2.9 s late. In a small cluster, nine tenths of that was two timeouts: 1.5 s of silence, and 0.3 s for the report on the seal.

## The options

| Option | What speaks against it |
|---|---|
| Quicker heartbeats, as in the study's prototype (0.52 to 0.76 s) | A heartbeat comes from the event loop, which an install or a step of 512 ranks holds for longer than that. It would also wake the ranks four times as often. |
| Heartbeats from a Python thread | It needs the GIL, and so waits for a starved thread that holds it. |
| TCP's own acknowledgements | They show a cut, but no pause. Behind a deep queue, TCP also sends nothing new. |
| A second path for summaries (under 0.1 s in the study) | It doubles the ranks' messages, and serves stateless alerts only. |
| **Datagrams from a thread in C** | They need UDP. Without it, everything is as before. |

I built only the last. The verdicts on the others are reasoned, apart from the study's figures.

## The rules

A worker sends a pulse every 25 ms to four others, which count them once in a tick. The heartbeats and their timeouts are unchanged, and still find everything that pulses do not.

1. A missing pulse is timed by those that come from other machines, so a queue in front of the watcher counts against nobody.
2. After 6 missed pulses the scheduler asks the worker for an echo. After 11, with no echo, it seals and does not wait for that worker. So the two timeouts overlap, and a wrong doubt costs two small messages.
3. That happens only while every copy is in its place, round trips are short, and the doubted workers share a failure group. One loss therefore never hastens the next.
4. A watcher whose doubt has proved wrong doubts nobody for 30 s.
5. The scheduler's own pulse hastens a takeover only if a worker is lost with it. Otherwise the admitted steps go on anyway.
6. A reader whose coordinator is overdue asks the standby beside the scheduler, and does so after 0.5 s in place of 0.8 s.

## What it gains

The latest alert in seconds, on two or four cores of a shared machine. Eight workers ran on four network namespaces, and each fault came 30 ms before a put. Figures without a range are from one run.

| | 0.7.0 | Now |
|---|---|---|
| 32 ranks, two jobs: a machine is cut off, three times each | 1.78 to 2.11 | 0.67 to 0.71 |
| 64 ranks, two jobs: a worker pauses | 1.94 (the study) | 0.47 |
| The same: the scheduler's machine is cut off | 1.90 (the study) | 0.51 |
| 512 ranks in eight processes, ten jobs, 2 s a step: a worker is killed, or pauses | | 0.86; 1.28 and 1.50 |
| The same: a machine is cut off, four times | | 1.32 to 1.84 |
| The same: it returns | | 0.91, 1.01, 2.83 and 6.33 |
| 2,048 ranks, two jobs, 4 s a step: a crash, and the return | | 2.47, 0.23 |

`benchmarks.steady` with 64 ranks, ten jobs, four steps a second and 78% of four cores met each of its seven faults once. All 336 alerts came within a second, and the latest took 0.94 s.

**The goal is missed with 512 ranks on four cores.** Noticing the fault takes 0.25 to 0.45 s at every size. The rest is CPU time for the install, the reload and the ranks' answers, on cores that all of them share.
The return that took 6.33 s had eight epochs. It did not come again, and I did not find its cause.

With those 512 ranks in two processes and a step a second, the cores are 80% full when calm, and alerts took 1.0 to 4.4 s. In one such run, no alert came for over 30 s after the scheduler's machine was cut off.
A bridge that is awake ticks ten times a second, and 256 of those fill their process' share of a core. The ranks then complained of their primaries, and each detour woke them all again.

## What it costs

| | Share of a core, three runs |
|---|---|
| A worker's four pulses | 0.53 to 0.55% |
| Counting those of four others | 0.23 to 0.25% |
| A rank | Nothing, since ranks have no part in it |

## Full cores and full links

- Links were capped at once to 40 Mbit/s, with queues of 10 and 800 ms, on one machine and on all four. No epoch ended.
- 64 busy processes started at once on the cluster's two cores, seven times in two runs. No pulse ended an epoch.
  The first run had two takeovers, and benched one healthy worker as cut off, which only the heartbeats can do. I did not record whether pulses had a part in those takeovers.
  The scheduler's pulse then still inherited the batch policy of the thread that started it. Without that, the second run had neither.
- In that second run pulses stayed away for up to 0.2 s, 15 times. That is close to a verdict, and is why rule 4 exists. The run was not repeated with it.

**The heartbeats cascaded.** The study's `growth.py` with 4,096 ranks and eight workers on four shared cores had not begun its first step after 130 s, and no fault had been made.
Healthy workers lost their work about 30 times, as silent or cut off. No pulse ended an epoch. I did not run 0.7.0 beside it, in which the study saw two such evictions.
0.7.0 has since been seen to do the same. [6721](bugs/6721-busy-workers-are-evicted-one-after-another.md) ended the evictions, and [6722](bugs/6722-ranks-leave-a-busy-primary.md) is what remains.

## Wrong guesses

- I first judged by the workers whose pulses had stopped. If two machines stalled together, the first verdict then came before the second, and looked like a single fault. Doubts count now.
- When one of two stalled workers woke, the other looked like a single fault too. Only a new verdict ends an epoch now.
- I expected the pulses to cost 0.1% of a core.
