# Whom to evict

## Problem

Results must resume within 3 s of a pause or a cut, including a cut that only one peer or only the ranks can see. A busy
machine must not evict anybody.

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
| Bench one worker at a time | Two workers of one machine that was cut off from the ranks swapped places every 1.5 s, and a 25 s cut stopped results for 26 s. | A machine's workers may be benched together: 3.8 s. |
| Back off for up to 120 s | After four short cuts the cluster was not whole for over a minute. | 45 s. |

When the seal's grace of 0.3 s came in, recovery from a pause went from 1.5 s to 3.0 s, and we looked for a second epoch.
There was none. The reader timed out on its paused keeper, asked the scheduler a moment too early, and sat out a second
timeout on the same keeper. It now keeps asking while a poll is overdue.

## Still open

Saturated links do set off evictions. With 4,096 ranks offering 384 MB/s a machine, over links that carry less, there were 19
in 105 s, on 15 machines that had CPU to spare. Nothing was lost, but each sent pieces again. We could not tell who had
accused whom, and the scheduler now logs that. If it is the ranks, the next thing to try is to believe them only when most
of a worker's ranks agree.
