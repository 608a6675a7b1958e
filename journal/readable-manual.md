# A manual that gives rules

## The problem

`docs/*.md` had 47,298 words by `wc -w`, and the aim was 33,000. A model that read it as a physicist found that it read like case law: each fix had added a sentence about one combination of features, in the guide that a newcomer reads first.

## The options

| Option | Result |
|---|---|
| Shorten each sentence. | Not tried. Compression is what had made the pages hard to read. |
| Move every case to the reference. | Not tried. It helps the guides, but saves no word, and the reference was the hardest page already. |
| State the rule in place of its cases. Put figures into the reference's tables, and leave to error messages, `--help` and docstrings what those already say. | Chosen. The first draft had 33,059 words. |
| The same, and put back what a comparison with the old text showed that users need. | Landed, with 33,706 words. |

The aim is missed by 706 words. The glossary alone grew by about 620, since it now has the source's private words. What is left to cut is facts that stand nowhere else, or examples.

| Page | Before | After |
|---|---|---|
| `architecture.md` | 7,146 | 3,548 |
| `reference.md` | 4,889 | 4,629 |
| `operations.md` | 4,705 | 2,693 |
| `language.md` | 4,279 | 2,248 |
| `simulations.md` | 4,016 | 2,877 |
| `campaigns.md` | 3,994 | 2,092 |
| The other 16 | 18,269 | 15,619 |
| All | 47,298 | 33,706 |

The guarantees, the tutorial, `fit.md` and `turbulence.md` are unchanged, and the totals include `performance.md` and `known-issues.md` as they were. The list of how analysts notice legs is one paragraph of 90 words.

## How it was checked

1. A script listed each code span and each number of an old page that no new page has. It did not cover the architecture, whose cuts were read beside the docstrings of the modules that it named.
2. The old text was read again for facts without a number, with most care for those whose loss could give a wrong answer with no error. For a sample of the dropped refusals, the message was looked up in the source.
3. The pages were read again as a newcomer would, and sentences that had become too terse were written out.
4. A script followed every link into and out of `docs`, and the tests ran every example.
5. The glossary was compared with each word that a docstring defines in italics, and with the docstrings' frequent words. Words that only one module uses, and defines, are left to it.

The model that rewrote the pages also checked them, so no fresh reader has.

The wrong guess was that a rule covers its cases. The first draft said that fill values become NaN, which hides that a Zarr 3 fill value of 0 does not. It said that a changing file never resets a state, without the surprise that later edits of that file do not either. Both are back.

## What was outdated

- The reference said that a capture's condition which is still true after a redistribution begins another capture, and the guide said the opposite. On a real cluster neither a dict nor a recipe captured again.
- The list of analyses with state lacked `spectrum`. The pages lacked `submit --members` and Fortran's `parameters`, and the architecture lacked `pool`.
- A limit told users to "let it feed a scan" with a link to a section that no longer said how. `UPGRADING.md` had a dead link.

## What left the manual

`git show 8e2ccdb5:docs/architecture.md` and its siblings have the old text.

| What | Where it is now |
|---|---|
| How kernels, engines, links, particles, streams, the log and the feed work inside | The docstrings that the architecture names |
| The conditions for a rank's sums, and most refusals of labels, copies, states and launches | The refusal's message, and `job.contract` |
| The signatures of `map_chunks` and its kin, and the defaults of commands | Their docstrings, and `--help` |
| The stores' private attributes and files, and what each old format lacks | `recording/manifest.py` and `formats` |
| Streams beside SST | [streams.md](streams.md#beside-sst) |

These details ask nothing of a user, and so are kept only here.

- After a routine message a store looks only at the pipeline that it is about. It reviews all pipelines after any other message, on the tick after a rank has brought something, with each heartbeat, and on every tick while copies move or a job loads (`Store.advance`).
- While the log cannot be written, up to 16,384 runs and legs go ahead without it. With 16,384 ranks the scheduler may take 0.6 s to answer as a run starts. One that leads again after a takeover may keep an idle child process.
- The status names an analysis once it is 2 s and two steps behind and some stage is 80% busy, and otherwise after four steps. For an overload's first 8 s, a skip's reason may lack the cause.
- A worker counts as slow if it has no time to spare and takes twice as long as the others, or takes over a second and five times as long. Each try of a worker that hangs costs the analysis about 12 s, and a second machine that hangs just then about 100 s.
- While answers come too late, a small run's `put` tests them on every 16th step, or as seldom as one in 1,024 while steps are pending.
- If whole legs are too short for a new recipe, `wait_for_analysis` waits for it after the 2nd, 4th, 8th redistribution and so on. Under `--keep`, a run with no place for its states first waits up to 30 s for the earlier ones to be saved.
- A suspended reader of particles keeps the steps that it has begun in a second room. A member without `keep` waits up to 10 s for any `watch` before it frees its place.
- On blocks that do not line up, a mean that leaves over 64 KiB may take six times as long to compile as in 0.6.0.
