# Testing the release's fixes

The tester of the fixes, a model, read the changes from `ceb5a862` to `a8879531`, and tried them on real processes for half an hour. The pools' changes were not in its part.

## Finds

| Bug | What happened |
|---|---|
| [11551](../bugs/11551-a-replacements-firing-waits-for-the-old-alert.md) | Since the fix of 11002, a replacement's firing was not told until the replaced alert had worked off its backlog. That took over 150 s, with no `blind`. `ceb5a862` told of it at once. |
| [11550](../bugs/11550-the-engine-refuses-appends-to-a-numbered-file.md) | Since the fix of 8611, the engine aborted a program whose `FirstStep` had changed, but only ever to the next step. 0.8.0 and `ceb5a862` numbered its steps rightly. |
| [11552](../bugs/11552-a-firing-during-a-handover-is-not-told.md) | A watch that begins just after a replacement misses the old job's last firings. `ceb5a862` has it too. |

The scripts of the first two pass since `9b57eb1b`. A program that states the next step for one file, and then opens another with that `FirstStep` unchanged, is still aborted, although 0.8.0 numbered its steps rightly.

Two stated costs were confirmed. A program that rolls back once, and then appends with unchanged settings, loses its analysis. It was right at `ceb5a862`, and wrongly numbered in 0.8.0. So does one whose IO writes one snapshot between appends to its main file, which 0.8.0 took for one output.

## What held

Each story ran once.

- **The engine.** It numbered the steps rightly with an append for each step, also after a restart, with a file for each step, and with two names that are overwritten in turns.
- **8303.** States of 0.8.0 resumed, including one of `time_statistics`. All 19 peeks at two like states had a value, while one analysis was behind, through three legs and a worker's death.
- **11300 and 11301.** On 14 kinds of series, with 40 of each, the manual's stop came at about the same step as at `ceb5a862`, except for skewed ones. A log-normal series stopped 1.4 times as late. Within 2,000 steps a product of two normal series stopped in none of the 40, where it had in 3.
- **11053.** Modes at new points were within 12% for offset, tiny, growing, complex, noisy and float32 fields. For real travelling waves, whose modes come in pairs, they were compared with those of a sketch that had always had the new points.
- **11007.** 48 ranks on two workers began each of eight legs in about a second. So did 24 ranks whose workers were retired or killed just as they redistributed. A pause at that moment cost up to 4.8 s, and 4.4 s at `ceb5a862`. All steps were accepted, and counted once.
- **11200 and 11201.** Four recipes of three priorities got all 48 steps, through a restart, quick legs, new dicts and a short pause of a worker. No leg took over 5 s once the first run had begun.
- **11000 to 11003.** `submit --keep --notify` was run again after legs, restarts and two replaced clusters, and gave no false or repeated notice. A watch went on past a refused replacement, and past a hung alert that was replaced.

## Leads

- 8619, 11203 and 11500 were only read. A replacement that renames its analyses was not tried by itself.
- A repeated firing that waits out the quiet time is never told if the command is killed meanwhile, since its row is recorded. This was seen once.
- A hung alert was replaced, and two legs followed. The new alert's first firing was told 20 s after the field had crossed the level, and after two `blind` notices. This was not compared with `ceb5a862`.
- 11007 was not tried with thousands of ranks, where a worker may turn a rank away as crowded.
