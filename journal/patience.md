# Can timeouts that follow mistakes replace the excuses?

No. They are simpler, and quicker to drop one starved worker, but a cluster that is starved as a whole then evicts workers and skips steps. The excuses stay, and count in fewer cases.

## The problem

[Excuses](excuses.md) correct the heartbeats, lateness corrects the excuses, and a repair suspended lateness. Bugs 7461, 7531, 8030 and 8032 lay between those rules.
A review proposed one rule in their place: silence moves work, whatever its cause, and mistakes lengthen the timeout.

## The three designs

| | What it does |
|---|---|
| **Mistakes** ([patch](mistakes-set-the-timeout.patch)) | There are no excuses and no lateness, which saves 109 lines. A worker that answers a seal late was alive. If a second failure group does so too, the timeout doubles, up to 20 s. It halves after 45 s. |
| **The clock** ([patch](heartbeats-by-the-clock.patch)) | A worker sends its heartbeats by the clock, and not in every fourth of its own ticks. Only one long turn then makes a silence. The first design was built on top of this. |
| **Sole holders** (kept) | Lateness is judged during repairs too. Only a worker that may hold the only copy of something keeps all of its excuses. |

Both patches apply to `cb506f52`, the clock's first.

## In the simulator

[`silence-stories.py`](silence-stories.py) gives some workers one tick after each long turn, for 40 s. Each cell has three seeds. In the first the turns are equal and together, and in the others they vary by half.
A cell shows the epochs, the share of steps computed in percent, and the longest gap between results in seconds.

| Story | Excuses as they were | Mistakes |
|---|---|---|
| 6721: all 8 workers have turns of 1 s | 0; 100; 1.1 to 3.0 | 0 to 2; 100; 1.1 to 4.6 |
| Turns of 2 s | **0; 100; 2.1 to 6.3** | 1 to 4; 72 to 100; 2.2 to 18.5 |
| Turns of 2 s, and a crash | **1; 86 to 100; 2.1 to 9.7** | 4 to 5; 68 to 100; 2.2 to 18.5 |
| Turns of 5 s | 0; 23 to 100; 5.1 to 17.3 | 1 to 2; 16 to 93; 5.1 to 22.2 |
| All 3 workers of one machine, 2 s | **0; 100; 2.1 to 7.3** | 4 to 6; 48 to 96; 2.1 to 24.9 |
| 7531: one of 3, 0.3 s | 2; 100; 0.4 to 0.6 | 0; 100; 0.6 to 0.8, which the clock alone gives too |
| 7160: one of 3, 1.9 s | 10 to 12; 100; 2.7 to 3.4 | 11; 100; **1.7 to 3.2** |
| One of 3, 8 s | 4; 100; 3.2 to 3.4 | 4; 100; **1.7 to 3.2** |
| Two machines of 8, 8 s | 4 to 7; 100; 3.0 to 3.2 | 4 to 7; 100; **1.6 to 1.9** |
| 7461: late as it returns, 16 s | 2 to 5; 76 to 100; 3.4 to 16.1 | 3 to 5; **100; 2.0 to 4.0** |
| 8030: 3 of 5, 3 s | **0; 94 to 100; 3.1 to 6.9** | 4 to 17; 77 to 98; 6.0 to 10.0 |
| 3 of 5, 16 s | 0; 18 to 37; 16.1 to 20.1 | 2 to 7; 20 to 87; 12.4 to 32.2 |

Mistakes evicted up to two sound workers where all were late, and the excuses none. With sole holders, 7461's row has all steps and a gap of 3.3 to 3.9 s.

Most epochs of the rows for 7160 had one cause in every design. The late worker came back after each turn, got a seal, and missed it. [The batches](batches.md) ended that.

## On real processes

These ran on a busy shared machine, and vary too much to choose a design by. The story is 7461's: two of four workers share a core with 60 busy processes. The table has the latest alert of each run, in seconds.

| The cores of everything else | Excuses as they were | Mistakes | The clock, with sole holders | Sole holders |
|---|---|---|---|---|
| Three, and the starved one | 17 | 8 | 26 | |
| One, and the starved one | 14, 17 | 44, 26 without the clock | 22, 36 | 25, 26 |
| Two, shared with a second run | 18, 15 | 11, 3 without the clock | 37, 17 | 5, 16 |

All of these came before the batches, and most of each delay followed a return of the starved machine after 3 s.
One log was plain, though. With the clock, that machine kept its work for 20 s while the alerts fell 26 s behind, since its turns were short. A heartbeat in the worker's own ticks also measures its speed, and so the clock was dropped.

With the batches and two more rules for a seal, the first row became 6, 9 and 14 s: see [7461](bugs/7461-a-starved-machine-is-excused-as-it-returns.md). One of those rules is undone again.

With 4,096 ranks and eight workers on four cores, neither mistakes nor sole holders evicted anybody, in one run each with the clock. Neither kept up. The ranks of 6960's story were not run again.

## Why the excuses stay

- A mistake teaches only after it has cost an epoch, and on full cores an epoch takes many turns. An excuse comes while the first long turn lasts.
- Mistakes would give up the promise that full cores evict nobody. What they gain is 1.5 s for each lone starved worker.
- They do not tell a starved majority from a busy cluster either, so 8030 stays open under both.

Since that design lost with the allowances for round trips and `is_network_slow` in place, it was not tried without them.

## Wrong guesses

- We expected the false evictions at full width to come from refused excuses. The log showed a shorter timeout that every seal used: see [10250](bugs/10250-a-seal-benches-workers-for-a-second-of-silence.md).
- We took the heartbeats by the clock for a gain in any design, since the simulator showed no cost. Its work takes no time.
