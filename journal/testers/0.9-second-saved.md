# A second look at the fixes to losses and to crowded ranks

A model read the fixes after `cb506f52` to recordings, restarts, the engine, sums, particles, pools and `--notify`. It tried to break them for 40 minutes on four cores, with the product's own programs as separate processes.

## Finds

| Bug | Harm | What showed | Runs |
|---|---|---|---|
| 10500 | lost | After SIGTERM, a recorder left with 39 of a capture's 43 steps, because the run closed while it wrote the first copy. It came with the fix of 10100. The script passed once that was mended. | 3 of 3 |
| 10501 | wrong | A restart's first step without `time` takes its number, and goes on from the parent's true times. The fix of 10052 leaves this. | 5 of 5 |
| 10502 | stops | A rollback that is refused for its missing directory stays so when the directory is put back. It came with the fix of 10101. The script passed once that was mended. | 5 of 5 |

## What held

- **8005.** Eight replacements of a cluster had up to 140,000 particles on a rank, with filters, a lower job and `buffer_bytes`. Every value that was read was right. In two of them the job was replaced as well, and only the new version's results were read.
- **8009.** An analysis with a state of 6.5 MB stalled for 8 to 10 s, with a checkpoint every 0.4 to 1 s. No checkpoint was saved for only one analysis.
- **8612.** A late stop reached a code that reopens its file after every two steps, once.
- **8954.** The steps that were put once the ranks had moved had their rows, also with a redistribution, and if the old workers woke. Every value had just the steps that it said.
- **9403 and 10101.** Good and mistyped replacements went through a new cluster or a renamed directory, and then a rollback. Each state was whole.
- **9900 and 10401.** About 55 jobs of sums and elements came and went at three priorities, with and without `buffer_bytes`. No value was wrong.
- **10052.** The first times came after a reopening or a redistribution, and a later step had none. No interval was invented within one process.
- **10102.** Two machines had SIGTERM 0.2, 0.3, 0.8, 1.5 and 3 s apart, and every accepted step was saved.
- **8028.** A reader that was paused together with a worker still counted as gone after 30 s.
- **10050 and 10051.** The finder's scripts pass.

The fixes of 9002, 9940, 6780, 10350 and 10450 were only read. So were the last ones, to pools (8504, 8505, 8519, 8856 and 10451 to 10453) and to floods (521 and 10351), in part and in the last minutes.

## The changed tests

The old forms of the first six were run on the new code.

| Test | Verdict |
|---|---|
| The generator's judge, for seed 810175 | **The old one was right.** The story is bug 8028, which had never shown before. Its author then took the excuse out and mended the product. |
| The recorders' checkpoints (8009) | **The new one was weaker.** The old one was wrong to demand six states in the room for one, but its successor also slowed the steps from 0.2 to 0.5 s. At 0.2 s two of six checkpoints are passed over. Its author then made that case an expected failure. |
| A stop that comes after the next run has begun (8612) | The old one was wrong, since later steps took its stop back, and only the latest value counts. The new one also checks the rank and a rollback. |
| The old recipe goes on in a new cluster (9403) | The old one was wrong, since it read the refused replacement's line of the status. The new one is stricter. |
| Three warm-ups after a value (10050) | The old row asserted the bug. The new rows keep the case of 8602. |
| A higher sum's room (9900) | The old one passes, and the new one is stricter. |
| The replacement of a cut-off cluster (9002) | It is unchanged, and has gained a case. |
| The tests of 521, 6780, 8005 and 8856, and the fake capture | They have only lost their marks, or follow a new name. |
| The known cases of 10050, 10051 and 10102 | They went with their fixes, and pass. The test of 10102 has only mocks. |
| The known cases of 8504, 8505 and 8519 | They went with their fixes. They were not run again here. |

## Leads

- A stop that is true on one step alone sent no signal when its analysis was behind, since the later values came at once. That follows the manual, but an alert that fires for a moment then stops nothing.
- A replacement for a recipe that hangs in its compile waited 28 s, and 152 steps were skipped. The entry of 10400 names that cost.
- The second fix of 8954 helps only once the ranks have moved. After a silence of under 16 s, all 26 held steps still had `missed` rows.
- An alert on a `spectrum` stays quiet on its old segments once the times turn uneven, and is not called blind.
- A recorder that leaves on SIGTERM can leave a `.removed.partial` copy of a capture behind, until the next recorder sweeps.
