# One feed for every reader

[One record for each job](one-record-for-each-job.md) gave each job a chain of spans, and said that one follower should read it. That was only half built.
`job.results`, `watch`, the dashboard and the recorder each walked the spans in their own way, and the recorder and `tailrace submit` also read the attempts and the run state.
Bugs 5003, 5641, 5642 and 5719 were each one reader's mistake. The scheduler's five records of a job are to become one, which would have meant four rewrites.

## The design

The four readers now reach those records only through `client/feed`. [The architecture](../docs/architecture.md#following-a-job) describes listings, sections and tracks.

- A section has one source for its whole life. If a span loses its program, that section ends empty and a new one begins. So labels and definitions never change within a section.
- Skipped and missed steps are records that the feed adds to a section. So one function turns records into results, also for streams.
- One thread drives a feed, with all its polls under way at once. `watch` had a thread for each analysis.

## What was weighed

These were reasoned about, and not built.

| Option | Why not |
|---|---|
| Every reader takes one merged stream of events. | `job.results` must wait in order and lose nothing at Ctrl-C, and the recorder starts each section from what is on disk, again after a restore. They take sections, and read them by themselves. |
| A thread for each section. | A late reader of 25 analyses and 32 legs would start 800, and would have to put their results in order again. |
| A later section goes on as soon as the earlier has given all that is published. | An old job that is a few milliseconds slower than its replacement would leave a hole in the plots. The earlier one has to be idle for two heartbeats, which is about the second that the dashboard waited before. |
| One order of jobs for all readers. | A plot needs the old job's steps first, and an alert's command must not wait for them. So `joins_jobs` is the reader's choice. |
| A flag on merged spans. | Spans are counted, so a jump in their numbers already says it exactly. |

## Wrong guesses

- I took a pipeline's `steps` for those that its analysis asks for. They begin with its program, so every leg without a program lost its `skipped` results.
  The unit tests shared the mistake, and five tests on real processes caught it. `Pipeline.first_asked` now has the start, which also saves fetching the job's document.
- I ordered runs by the history, which need not have the old ones. The spans have them all.
- Idleness was for good at first. But every program is idle while it loads, so any slow job would have been overtaken.
- A section got its pipeline from the latest placement, and `RunJob` looked that up by equality in an older one. Captures of finished jobs then raised.
- The dashboard was to hide superseded steps at an analysis' own first result in the new run. A rare alert would then have kept a superseded firing. It now takes any result of the job, as a recording does.

## A check on real processes

`watch`, the dashboard, `job.results` and a recorder followed one recipe side by side, through three runs of six legs, one to three replacements, and a killed worker, a killed scheduler or both.
In 9 of 9 seeds `watch` and the recording had every step once, with the status that `job.results` gave, and the dashboard drew every value. The commands exited with 0. A sixth to two fifths of the steps were `skipped`.

## Cost and gain

The review expected to save 700 lines. **The source has about 800 more.** The feed has 1,130, and the four readers lost only about 330.
Most of what they held was their own: tables, the panel's state, and the recorder's endings and saves. The events, the listing and the progress are interfaces that did not exist.
Streams still walk their spans themselves, a peek reads its lender's campaign, and the status reads the run state.

A recipe of four analyses ran on one rank and two workers, for two runs of six legs of five steps, 0.1 s apart. Each reader ran twice before and twice after, in turn, on four cores of a busy machine.
The times are medians from `put` to the reader. The dashboard's "before" is 0.7.0, and its questions include those for its status.

| Reader | Questions to the scheduler, before | After | A step's result, before | After | A leg's first result, before | After |
|---|---|---|---|---|---|---|
| `job.results` | 90, 92 | 58, 58 | 9, 11 ms | 16, 12 ms | 96, 59 ms | 55, 69 ms |
| `watch` | 345, 350 | 82, 86 | 10, 10 ms | 10, 11 ms | 71, 86 ms | 74, 69 ms |
| The dashboard | 320, 322 | 203, 229 | 10, 12 ms | 9, 10 ms | 17, 21 ms | 17, 19 ms |

A leg's first result depends on where the end of its compile falls between two questions, which are 0.2 s apart as before.
In 0.7.0, which compiles a leg in another way, that gave 22 and 69 ms for `job.results`, and 23 and 26 ms for `watch`.
