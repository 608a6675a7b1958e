# One record, with a serving and a proposed version

A job was described by `Campaign`, `Attempt`, `Span`, `JobEntry` and its history. A dict had no campaign until its first redistribution, so every rule about names had two forms.
A replacement retired the old recipe at once, marked it `may_return`, and revived it if it was refused. Bugs 4103, 4144, 5002, 5006, 5607 and 5608 came from these.

## The design

[The architecture](../docs/architecture.md#jobs-and-runs) has the rules.

- A name has a `JobRecord`, and each submit a `JobVersion`, be it a recipe, a dict, a stream or a peek. Attempts are folded into spans. A line's history is stored once, and was copied among its recipes before.
- Serving and proposed are positions in one list: the first version that has not ended serves. No flag says so. `JobRecord.awaiting` derives who is compiled for a leg, which replaces `may_return`, `incumbent_in` and `undo`.
- `verdicts.decide` returns `ToStart`, `ToWait` or `ToRefuse` for every program. Keeping fewer checkpoints and leaving analyses out were two retries that each entered the job. They are now candidates of that one function.
- The reservation is in the record, with the room for executors and captures ([5608](bugs/5608-refused-job-takes-a-higher-ones-memory.md)).

## What changed for users

- Cancelling a dict's replacement before its start ends the old dict too, as it did for recipes ([6641](bugs/6641-cancelled-replacement-leaves-the-old-dict.md)).
- A recipe that is refused as a dict's replacement ends. Before, that was so only once the ranks had redistributed, and otherwise it was tried again in the next run.

## What was weighed

These were reasoned about, and not built.

| Option | Why not |
|---|---|
| Exactly one proposed version | If a third submit drops the second and is then refused, the first goes on, although the second's `submit` had returned. Promoting the second instead leaves a leg that nobody owes. So proposals stack. |
| One history for a name | A replacement that starts over needs its own while the old version still serves. So histories are by line. |
| A dict's `submit` waits in `decide`, as a recipe does | It could time out behind another job's backlog. |
| The executors' reservation as part of the plan | After a loss, jobs that return together could each be refused for the others' sake. It counts only against newcomers. |

## A job that has not changed

The scheduler reviewed every recipe on every turn, and each review walked all jobs. Now the table has indexes by name, and notes which names have changed.
`changes.py` adds the state of the run and a few milestones of each pipeline. The ledger's quick answer also holds after a submit now, where each offer had worked out every account.

Our first list of milestones was wrong. We checked it by reviewing every record after each turn of the generator, and demanding that nothing changed.
That found 5 late reviews in 2 seeds: a pipeline that still stands on its resumed state carries it over skipped steps, which makes an older entry of the history needless.
With that milestone, 8 seeds and 26,553 turns had none. One short story of this kind is a test.

We also meant to compare the simulator's traces before and after the record. That cannot work: a dict's record adds amendments, and a program's id comes from the table's revision, so all later random draws differ.
In its place the generator's judge passed 24 seeds with legs, replacements, dicts, streams and visitors all on.

The study's case has 64 ranks, four workers and 100 recipes below an alert. We ran it once for each version, on four cores of a busy machine, and with a profiler attached for part of the submits.
The new version also has [the engines](../docs/architecture.md#engines) and the other work on stores, so only the scheduler's own time shows this change alone.

| | Before | After |
|---|---|---|
| The scheduler's CPU time for a calm step | 445 ms | 96 ms |
| The stores' and executors' | 2,955 ms | 3,226 ms |
| The alert's median delay, calm | 8.2 s | 0.26 s |
| Its worst delay, calm and during the submits | 12.7 s | 2.4 s |
| The 50th and the 100th submit | 1.7 and 2.9 s | 0.7 and 1.2 s |
| A restart: the ranks are ready, and all jobs run | 111 and 231 s | 14 and 136 s |

The study had 1.45 s and 7.7 s for the old version, and 0.04 s for an alert beside one job. So both goals are missed: twice that delay, and a submit under a second.
The stores and executors fill over three of the four cores, and the scheduler still calls equal workers slow, and moves their ranks. What is left of its own time is admission, which walks all cursors for each report, and the memory plan, which is built several times for a submit.

The minute's silence was probably an endless loop, [6640](bugs/6640-rank-moves-to-and-fro-for-ever.md). We first suspected the reviews, and then the recursion that works out a sufficient memory limit.

## Old legs

A profile of one recorded recipe with 25 time averages, on two workers, showed what grew over the 32 legs whose programs are kept.

| What | Change |
|---|---|
| Each worker started a helper process for each analysis' state, in each leg. | Small states of built-in analyses share one. At first the store still ended that process after its last seed and before its `Done`, so that it served about three. |
| The placement grew by 27 kB a leg, to 940 kB, and was encoded, compressed and decoded for each amendment. | Old programs drop their `past`, and defaults are not encoded. It now ends at 280 kB. |
| After each save, the recorder read its manifest for each of 800 sections. | It does so once for each analysis. |
| Each progress report asked 800 logs for their sizes. | Only those with large results are asked. |
| `states.json` and the history kept every leg, or 256. | They drop old legs that have no checkpoint and no state. At first that worked [only until the first checkpoint](bugs/5301-some-records-grow-with-each-leg.md#fix). |

Over eight legs of that recipe, the median pause was 1.46, 2.01 and 1.84 s before, and 1.21, 0.92 and 0.76 s after, in turns on four cores of a busy machine.
That includes the engines. With those and a first version of the shared helper it had been 1.2 s, and 1.6 to 1.8 s after 32 legs. In one run of 40 legs it now rose from 0.9 to 1.2 s, since the stores still decode 800 old pipelines for each amendment.
About half of the pause is one worker's compiling of the 25 analyses.

With one recorded analysis and 1,000 legs, the median pause of each hundred was between 0.34 and 0.45 s: 0.37 s for the first, and 0.36 s for the last. The placement stayed at 34 kB or less, and `states.json` at 32 kB.
The recording had 1,000 `ok` rows and the right last value. The recorder grew from 79 to 89 MB.

## What it did not do

- The issue asked for 1,500 lines fewer. The record itself added 205, net. The indexes, the milestones and the verdicts' types cost more than the flags had, and the rules that remain are promises of the manual.
- [4129](bugs/4129-uneven-redistribution-stops-a-job.md) needs a second program in one leg, [4139](bugs/4139-skipped-steps-after-the-last-redistribution-vanish.md) a span for a leg that never formed, and [4534](bugs/4534-open.md) a way to tell a slow load from a hang. The record gives none of these.
- Legs and reasons got [their types later](types-in-place-of-texts.md).
