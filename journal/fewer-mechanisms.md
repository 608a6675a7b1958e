# Which mechanisms could go

## Problem

The source had grown from 32,900 to 39,800 lines of Python in one release, and a review of 0.4.0 had named several mechanisms to delete or merge.
We looked for more with a search for repeated lines, a search for unused names, and by reading the scheduler, the store, the client, the campaigns and the compiler's last stage.

We expected to find a few hundred lines. The longest repeat was the pair of conversions in `campaign/file_formats.py`, which keeps stored names apart from ours on purpose.
The unused names were callbacks of libraries, and functions that a decorator registers. The growth is features, so only dropping one would make the source much shorter.

## What stays, and why

None of these alternatives was built, except the first, so the others have reasons and no timings.

| Mechanism | The simpler rule | Why it lost |
|---|---|---|
| Measured capacity | Halve a slow worker's share. | It skipped more steps, and blamed the wrong worker: see [capacity.md](capacity.md). |
| Draining jobs | A run state for each run. | Draining is `scheduler/jobs/drain.py` and about 20 branches. Admission, the relay tree, the view and the seal's report would each need a second run state. |
| Two ways to read in slices | Read a large result by `Take`, as a shard is read. | A poll's slices wait their turn behind small results, and keep a dropped value alive for a slow reader ([retained-results.md](retained-results.md)). `Take` would need both, and only a loop of ten lines in the client would go. |
| Pairing a peek's slots with a job's (`borrowing.py`) | Compare the digests that campaigns use. | Only recipes have digests, and those cover the whole analysis: see [reacting.md](reacting.md). |
| A peek's lease, renewed each second | Keep the peek while its client's link is open. | A client that is stopped with Ctrl-Z keeps its link, and the ranks would send it a whole field on every step. |
| Changing Dask's array class while a function is traced | Hand the function a subclass. | Dask's operations return its own class: see [numpy-calls.md](numpy-calls.md). The change acts on the tracing thread alone. |

A client whose peek has lapsed submits it again until the peek's own timeout. A limit of three tries protected nothing, since each try follows 5 s of silence.

## One rule for a job's end

A replaced job's cursor got its end when the new job started. A cancelled job's got one whenever a later step was offered, by a special case in admission.
Now both get an end once, and every step from there on is left out for them.

The two ends still differ, because offers are not made in order. A replaced job keeps its credits, so it ends after the last promised step.
A cancelled job has none, so it ends at the first step that is not promised. It would otherwise lease a step that is later offered in that gap, with no room reserved.

## Records

| Record | Now |
|---|---|
| A pipeline's `span` and `draining` | One `phase`: live, draining or ended. Its room for captures, its restore source and its lender stay optional, since each is a part that does not depend on the phase. |
| The progress report's 20 fields | Votes, contracts and pipelines are parts that merge themselves. |
| A helper process | A class each for compiling, resuming and saving. |
| `AnalysisSpec`, `Snapshot`, `Schedule` | Unchanged. Their fields are not alternatives to each other. |

To show that a step changed no behaviour, we compared the time, the ends and the type of every message in 36 to 45 seeds of the simulator, before and after.
That covered the two state machines, the first two rows above, and the move of bookkeeping out of predicates. It takes about 20 s.

## A second search, at 68,500 lines

After the redesigns of 0.7.0 we expected much dead code, and Dask workarounds that templates had made needless. Both guesses were wrong.
Searches for unused names, for parameters that no caller passes, and for attributes that mypy's types show to be unread found one attribute, one parameter and one field of a message.
The corrections in `graph/dask` serve an analyst's `map` and `scan`, which templates did not replace.

| Tried | Lines | Verdict |
|---|---|---|
| Copying the stored fields of runs and states by name | −35 | Kept. The stored names stay apart from ours, and a name that differs now raises. |
| One function for the walks through fields, used in three places | +20 | Dropped. Each walk has its own rule for where it stops, which takes as many lines as the loop did. |
