# Mild faults at the full width

## The question

With 4,096 ranks and 256 workers on separate machines, what does it cost when a rack retires, a rack joins, or one machine's link becomes slow?
Each may cost two epochs and no sound worker, and may delay the top alert no longer than cutting the same machines off.

One machine cannot say. A calm step of 4,096 ranks takes about 26 CPU seconds, 256 workers need about 100 GB, and 8704 has shown only on separate machines.
The smallest cluster with that width has 148 cores: 32 machines of three cores with eight workers each, 16 with 256 ranks each, and one for the analyst and the shared folder.
We borrow it once for the source before the fixes, and again whenever a batch of fixes is ready.

A second question needs the same machines: do the fixes hold in a flood with ten jobs, with 16,384 ranks, with cuts in one direction, and with skewed clocks?

## The answer

Partly. On fairly calm machines a retiring rack and a slow link now cost no more than a cut, and a joining rack costs one epoch but 4.9 s.
On machines of which some lost a third of their time to their hosts, only the retiring rack held. No run lost an accepted step or gave a wrong value, as far as its results came.

[The finds in 0.8.0](full-width/finds-of-0.8.md) and [their question](full-width/question-of-0.8.md) describe the set-up, which we kept, with MooseFS as the shared folder. All runs together took 166 core-hours.

- [`sim.py`](full-width/sim.py) plays the ranks, with `--size 4096 --count 64 --chunk 200000 --period 2`. That is 1.74 GB a step.
- [`analyst.py`](full-width/analyst.py) submits `alert:1:alert main:0:total,rate,modes`, and also logs the status. [`sample.py`](full-width/sample.py) logs each machine's load.
- [`report.py`](full-width/report.py) checks the running sum, the PCA's count, the averages and the alert's peak against the steps that the ranks saw accepted. The limits tester wrote it, and it uses no code of the product.
- [`rows.py`](full-width/rows.py) prints the rows below.

## With 4,096 ranks

A cell has the latest alert in seconds, and the epochs. Each column is one run, each on other machines, so the columns differ in more than their source. The slow link had 60 Mbit/s for 45 s.

| | Before the fixes, `cb506f52` | The first drafts | `61997380` | With 10700's fix, `ff6b7a3d` |
|---|---|---|---|---|
| Stolen time: the worst machine's mean (%) | 34 | 27 | 31 | 40, on the scheduler's |
| No fault | 0.7; 0 | 1.1; 0 | 0.6; 0 | 1.3; 0 |
| A rack is cut off | 1.5; 1 | 2.8; 1 | | 3.1; 1 |
| It returns | 3.1; 2 | 0.7; 1 | | 3.3; 2 |
| **A rack retires (8703)** | 3.2; 4 | 1.7; 2 | **0.8; 2** | **3.2; 2** |
| **A rack joins (8704)** | 12.3; 14 | 5.7; 5 | **4.9; 1** | **6.7; 6** |
| A machine is cut off | 1.3; 1 | 0.6; 1 | | 4.4; 1 |
| It returns | 1.8; 2 | 0.4; 1 | | 5.4; 4 |
| **A machine's link is slow (8701)** | 11.0; 12 | 6.7; 7 | **0.9; 2** | **7.4; 6** |
| It is fast again | 1.9; 5 | 2.8; 3 | 1.9; 1 | 8.1; 2 |
| A machine of ranks has 100 Mbit/s for 30 s (10200) | | 30; 17, in a run with an average | 17.9; 4 | |
| Steps that the alert skipped | 4 of 165 | 0 of 150 | 0 of 130 | 0 of 140 |
| Workers benched on machines without a fault | 14 | 8 | 0 | 41 |
| The longest `put`, less its wait for a core (ms) | 224 | 248 | 117 | 77 |

In the last run, 40 of the 41 were the eight workers of one machine, five times over. Its cores were full in 21 of 139 samples, and those of two neighbours in one or none, although only 5% of its time was stolen. We did not find out why.
It passed the test of its link each time, got its ranks back, and fell silent again. While it was without ranks, 10700's rule did not blame the slow link, so that machine was benched twice.
So we cannot say how much of the last column is the machines, and how much that rule. In two runs some puts overran their bound of 200 ms, which is untraced, as in 8045.
[The scheduler's log](full-width/cb506f52-scheduler.log) of the first run is kept.

## With 16,384 ranks

The same bytes came every 5 s. All four runs, and the last one above, had the same machines. One of those lost 38 to 60% of its time, and cores were often full.

| | `cb506f52` | `412ca52e` | With 10700's fix, `096c8363` | That, and no lateness in repairs |
|---|---|---|---|---|
| No fault | 9.5; 3 | 6.8; 2 | 2.0; 1 | 6.0; 3 |
| A rack retires | 109; 9 | 17; 9 | 4.6; 4 | 15.6; 6 |
| A rack joins | 104; 17 | 27; 12 | 7.2; 6 | 7.0; 5 |
| A machine hears, but is not heard | 71; 3 | 38; 7 | 2.7; 1 | 2.3; 1 |
| The scheduler is killed: the latest alert | None came | 128 | 4.1 | 3.8 |
| Steps that the alert skipped | 19 of 32 | 16 of 58 | 0 of 32 | 0 of 32 |

The first run was ended while it closed, with only four steps of the main job analysed, so its later steps are unchecked. The second was longer, and also had a slow link, and a rack whose clocks were put a minute forward or back.
It showed [bug 10700](bugs/10700-full-cores-crowd-the-ranks-onto-few-workers.md), which hid whatever the clocks did. We first blamed the new rules alone, until the old source did as badly.

## In a flood

6.1 GB came every 2 s, for the alert and eight averages at two lower priorities. The main job was refused for memory, with the limit that it needed. The source and machines were those of the last column of the first table.
The alert got all 80 steps, and one of the averages 38. The latest alert took 7.6 s with no fault, 5.0 s as a rack retired, 6.7 s as it joined, and 10.6 s with a slow link, with 2, 5, 4 and 6 epochs. `close` took 9 s.

## Not tried

Particles, streams and a slow uplink of a whole rack have not run at this width. Nor has one machine of the target run for an hour: [the shorter runs](cost-of-fixes-0.9.md) had 99.4% of their alerts within a second.
