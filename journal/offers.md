# Offers that never change, one for each priority

## Problem

In 0.6.0 a vote named only its step, and a step had one offer, which listed the pipelines that were left out. Three things followed.

- **Readers changed after the vote.** A new job inherited the promised steps, so `submit` had to guess how many of those would fit, and a recipe that was
  still being compiled was planned for as if it read everything. A cancel needed recalls, and those needed withdrawals and sometimes an epoch.
  Bugs 116, 1042, 1608, 1662, 2121 and 2122 are all of this kind. `admission.py` had 659 lines, and a step's state was its membership of ten collections.
- **A lower job's skip was decided as early as the alert's verdict.** Alone, a job is offered a step whenever its room comes free. Below an alert it was left out two steps ahead.
  So one step of 1.3 periods cost a skip on an idle cluster, and an analysis at 70% of the simulation's speed got 63% of the steps.
- **The alert's vote waited for the lower job's buffer and cut** (2042). To guard against that, ranks reported their slots, and the scheduler counted them.

## Options

| Option | Outcome |
|---|---|
| One final offer for each step, with all its readers | Rejected on paper. A job that is submitted a moment after another would miss the first steps, and so would a lower recipe after every restart, unless the alert waited for it. A lower job's skip would still be decided early. |
| The same, but an idle simulation's offers are voided and made again | Rejected on paper. That is a recall under another name. |
| **Several final offers for a step, one for each priority, each with its own id** | Chosen. The first that is agreed to admits the step, and later ones only add readers. |

A rank enlarges a step's one buffer for each further offer. If it has no slot, it just does not vote for that one. So recalls, withdrawals, the list of those left out,
the reported slots, the presumed budget and the announcement of static arrays all went.

| Case, with steps of 5 s | 0.6.0 | Now |
|---|---|---|
| Three single steps of 1.3 periods, below an alert | 3 skips | 0 |
| An analysis at 70% speed, below an alert | 63% of the steps | 71% (44 of 62) |

The figures for 0.6.0 are those of the report that led to this work. The others are from one run each on a busy machine.

The top rate on shape S did not change. In three alternating runs on an otherwise idle machine it was 46.9, 34.4 and 46.9 steps a second just before (`ebc0292f`), and 40.6, 46.9 and 46.9 after (`76658499`).
Beside a new job with 250 MB of weights an alert got all 29 steps in four runs of four. So it did on 0.6.0 that day, so the skip that was reported there was not reproduced.
Its results were up to 2.3 to 5.1 s apart, against 1.6 to 2.9 s, on a machine that was too busy to tell whether that differs.

## How far ahead

A takeover may take 6 s, so offers reach 6.5 s ahead and at least two steps. A job that is alone on the ranks' slots may now be promised all of them, where it had half.
Before the pace is known, a run is offered eight steps, since a burst of puts would otherwise skip.

A replacement in a slow run's first six steps therefore began only at the ninth. It is now invited to the promised steps beyond what the pace calls for, and the old job ends where it begins.
We thought that this needed the coordinators' word that they had published nothing beyond. It does not: while they know of a waiting replacement, they publish no step until the run state says that it was put.
The ranks still send the old job's tiles for those steps. Sparing them that was built and undone, since a successor that has not heard the verdict may give the steps back to the old job.
For that reason a quick run's replacement still waits for the 6.5 s that are promised.

## What went wrong on the way

- **Ranks sent tiles for declined offers.** With one heavy rank on slow links, the light ones voted for every offer of the lower job, and sent its tiles because the alert had the step admitted.
  Their links then never caught up. The schedule now lists the declined readers, and a tile whose offer gives way waits for its own verdict.
- **A new job first joined the last of all promised steps.** Below an alert with 32 of them, a job with four slots began 28 steps late. It need join only those of its equals and lower priorities,
  and those promised to nobody. We forgot the last kind, and the checker found steps that were accepted although every analysis had skipped them.
- **An invitation was overtaken.** At a quick pace the equals were promised a further step before the votes were in, so the job began after all of them. Offers now reach half as far while a job is invited.
- **Only started jobs decided which steps the ranks keep.** A hung job then kept all 64, no rank could vote for a higher newcomer, and its invitations moved ever further ahead.
- **After a cancel, a lone new job was never invited,** since nothing is offered while no job has started. It began eight steps late, and those were accepted for nobody.
  A test of retained results showed it, and we first took that test for outdated. The invited job now counts as started.
- **A replicated copy no longer proves every offer of its step.** It shows that the oldest was agreed to, since ranks vote in order. For later ones it counts as its own rank's vote, if it names their readers.

## What it cost

The code did not shrink as a whole. `admission.py` has less than half of its lines, but the table, the invitations and the invariants are new.
A rank that holds the GIL needs one more put before a new job starts. A job that reads elements, at the priority of a running alert or above, begins up to 6.5 s later, where it had two steps.
