# One record for each job

> How readers follow the spans is superseded by [one feed](one-feed.md), and the scheduler's records by [a serving and a proposed version](serving-and-proposed.md).

[Redistribution](redistribution.md) made each leg a run of its own, so every job ended and was made again. Testers found 45 bugs in that, numbered from 4101, and most needed no fault.
Nobody recorded which steps a job owed. The reader of a recipe, the reader of a dict, streams, peeks, the recorder and the dashboard each guessed it from
the attempts, the history's segments, the list of jobs and whether a run was open. Each guess was wrong at some border.

## The choice

A model that wrote none of the code reasoned about three designs. We built the second.

| Design | Consequence |
|---|---|
| One job that changes its blocks | It is the cleanest, but the memory plan, the ledger and a rank's buffers all assume one layout. Readers would still stitch runs together. |
| A program for each leg, and one record of how they fit | Ranks, epochs and saved formats stay as they are. The record is in the placement, so it survives a takeover. |
| Join the new pieces into the old blocks | An old piece then lies on several ranks, but votes and second copies belong to one. |

## The rules

1. **One record.** `Campaign.spans` has a span for each leg: its steps, its program or none, a refusal and an ending. `scheduler/jobs/borders/spans.py` alone writes it.
   The steps of a span without a program are `skipped`, for readers and for states alike, so lags reach across them.
2. **One handover.** At a leg's end, `dicts.hand_over` decides for every dict and stream, started or not, whether it goes on, may return, or ends and why.
3. **One follower.** Clients learn a job's programs only from `protocol/control/chains.py`. Dicts and recipes have one reader, `ChainResults`.
4. **A leg is no restart.** An earlier leg's program still steers. `adopt`, and the comparison of what steps have read, apply only to a job's first program in a run.
5. **Only a run's end ends it.** `open_run` means only that new jobs are taken, and no reader asks for it. Requests name the whole run.
6. **A replay is checked.** See [4116](bugs/4116-map-changes-its-meaning-at-redistribution.md).

## Replacements

A replaced recipe was retired at the submit of its replacement, and lived on only through the program that it had. So the next leg ended it ([5002](bugs/5002-replacing-after-redistribute-drops-steps.md), [5006](bugs/5006-pending-replacement-silences-the-alert.md)).
It now stays the **incumbent** until its replacement has started (`scheduler/jobs/replacements.py`). It is compiled for each leg and starts first, and the replacement takes over as in the middle of any run.
A recipe that joined the run and has yet to start owes no step in later legs either, and so holds no other job back. The living recipes of one line have one history, since any may get the next program.

Letting whichever is compiled first start would have been shorter. But a replacement that then hangs as it loads would silence the old job again.

A replacement whose compile outlasts every leg would never start, so ranks that wait do so for it in its legs 2, 4, 8 and so on. Waiting in each leg would cost 30 s a leg for one that hangs.

`tests.simulated.borders` compares such runs with the values of a run without legs. Five of its first 26 seeds failed, for two causes:

- A replacement that was itself replaced, and then returned, was given a gap for steps that the incumbent had served. They had two results. That gap is deleted.
- A leg that ended at a checkpoint left only the checkpoint's state, which was not carried across a following gap. So 4110 was still there if the regrid and the checkpoint fell together.

## What the comparison found on real processes

`test_each_reader_gets_each_step_once_whatever_analysts_do_at_the_borders` has dicts, recipes and a stream in two priorities, each with a live reader. A submit, a replacement, a typo, a steer or a cancel comes at each border.
After all the testers' cases that we had run passed, 6 of its 12 runs still failed. The first three rows are their causes. We found the others by reading, or by putting an older test back. Each has a test that failed before its fix.

| Fault | Cause and fix |
|---|---|
| A dict's or stream's state started afresh after a leg without a program. | The state was carried into that leg, and pruning passes over legs that were never served. Recipes with room for several checkpoints kept it as a side state, which hid this from the simulator. Such a leg now counts as served there. |
| A dict ended at the next redistribution if a recipe had failed to replace it earlier. | The refused recipe stayed active, so the dict counted as replaced. The handover now undoes that replacement. |
| A live reader lacked the skipped steps of a program that was replaced before it had started. | It took that program's end for the span's. It now looks at the span again. |
| A restart lost its lags if its first leg ended before a lower job was ready. | Only states of the same run were carried across a gap. |
| A recording had `missed` rows for a leg without a program, and none at all at a run's end. | The recorder followed only programs. It now writes each gap's steps as `skipped`. |
| The next leg was held for 30 s while a stream's reader had yet to read the last. | A leg waits until its jobs have started, and a stream starts only once it is read. It no longer waits for that. |

Seeds 2 to 41 of `tests.simulated.redistribution` then showed two regressions of this round, in four seeds. Both cost a partial state its steps, and seeds 3 and 17 are now in the tests.

- The compiler had begun to choose the likeliest origin by `state_version`, and a running pipeline's stand-in had 0 there. So an older state was chosen. The stand-in now has its pipeline's first step.
- The check of a dict's replay ran on the blocks that a partial state was keeping, and so found another meaning. It now runs on the first leg's own.

## Cost

A placement has up to 256 more small entries for each job. Spans before the last 48 are merged once their programs are forgotten, and a reader then misses all their steps, even those that were only skipped.
In the simulator, with one small recipe and 3 retained programs, the placement had 73 kB after 300 legs, 76 kB after 500 and 75 kB after 1,000. A later run of 2,000 legs on real processes found [5301](bugs/5301-some-records-grow-with-each-leg.md). A rank keeps one number for each leg.
The protocol has changed, but no stored format has. We measured no times.

## What did not work

- The first version lay in one commit of 1,400 lines without tests.
- In it, the case of 4132 gave no verdict. Merging spans set a field that `Span` did not have, so the scheduler would raise at about the 50th leg. The type checker does not check the names given to `msgspec`'s `replace`.
  A second model found that by reading. A test now runs 52 legs.
