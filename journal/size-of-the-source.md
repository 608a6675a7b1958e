# The size of the source

Two releases had a goal for the lines of Python, and both missed it. The count is that of `wc -l` on `src/**/*.py`.

## 0.8.0: the goal was 92,000

0.7.0 has 89,648 lines, and `8e2ccdb5` has 103,650. We expected this round's redesigns to have left their predecessors behind: the interpreter of chains, old paths beside the engine, and the readers from before the feed.
That guess was wrong, since each redesign had deleted what it replaced. The search below removed 142 lines, so the goal is missed by about 11,500.

| Package | 0.7.0 | `8e2ccdb5` | Change |
|---|---|---|---|
| `executor` | 9,006 | 11,240 | +2,234 |
| `simd` | 1 | 1,625 | +1,624 |
| `worker` | 8,617 | 10,053 | +1,436 |
| `bridge` | 4,908 | 6,298 | +1,390 |
| `pool` | 0 | 1,212 | +1,212 |
| `client` | 4,676 | 5,826 | +1,150 |
| `cli` | 2,531 | 3,412 | +881 |
| `graph` | 14,239 | 15,119 | +880 |
| `scheduler` | 12,323 | 13,071 | +748 |
| `protocol` | 9,803 | 10,504 | +701 |
| `campaign` and `formats` | 6,195 | 5,951 | -244 |
| All others | 17,349 | 19,339 | +1,990 |

Of the 103,650 lines, 65,830 are code, 8,070 imports, 12,219 docstrings and comments, and 17,531 blank.

### What we searched

| Search | Found |
|---|---|
| Reading `campaign`, `formats`, `client`, `cli`, `pool`, `scheduler/jobs`, `protocol/state`, `protocol/restarts` and `executor/runner.py`, and most of `recording` and `dashboard` | No replaced path. Most of the repeats in the next table. |
| `vulture`, and a search by mypy's types for members that nothing reads and parameters that nobody passes | `Clock.may_have_checkpoint`, which the stated parents had replaced, the timeout of `latest`, and what only tests use. The other hits that we checked are read by unpacking, by `match` or by a library. |
| `duplicates` from five lines on | 146 pairs, of which 132 have only the same shape. The longest are lists of fields or options. |
| Equal syntax trees once names are left out | 42 groups. Most are one line long. |
| Coverage of `graph`, `analyses` and `executor` by their 4,600 unit tests | What they miss belongs to features that other suites run: streams, captures, legs, observed reads and the executor's process. |
| Code for old programs | A few lines that open pickles of `Result` and `Particles`, which users may have stored. |

We did not read `graph`, `analyses`, `scheduler/flow`, `protocol/wire` or `native/engine`, nor the packages of the data path. Only the mechanical searches cover those.

### What went

| Change | Copies before |
|---|---|
| `protocol/scopes.py` has the `with` blocks that close an object, set a context variable, or replace a module's functions. | 7, 6 and 2 |
| `recording/store/lazy.py` has xarray's lazy array. | 3 |
| `Directory.refresh` asks the scheduler once, and `loops.start` runs work in the background. | 5 and 6 |
| The tests for large integers and for the `tables` extra are written once. | 3 and 3 |
| `Pipeline.analyses`, `JobEntry.is_draining`, `Snapshot.survives` and `snapshots.up_to` name rules that were spelt out at each use. | 5 to 7 each |
| The dashboard follows the status on old refusals ([7181](bugs/7181-the-status-keeps-an-old-refusal.md)). It now shows one until a later submit has a program, and not only until that submit. | 2 |
| The invariants of the flow and of the ledger, and `rank_boxes`, are in `tests`, since nothing else uses them. | |

The last row is about 100 of the 142 lines, and those were moved and not deleted. Sharing saves little, because most repeats had two or three lines, and each use needs an import.

Three repeats stay on purpose.

- `formats/state_files.py` lists the fields of `Segment` and `StateSlot` again. Those names are keys in stored files, and must not change when ours do.
- The recorder's `_Background` resembles the futures of `net/loops.py`. Merging them would save under ten lines, in the loop that decides what counts as saved.
- `--on-alert` and `--notify` both run a command. The first runs eight at most and counts failures, and the second must never wait.

### What 92,000 would cost

These are the lines of the files that serve one feature alone, at `8e2ccdb5`. The first four are all new in this round.

| To drop | Lines | Running total |
|---|---|---|
| Compiled kernels and the engine | 2,791 | 2,791 |
| Pools | 1,969 | 4,760 |
| Sums on the ranks | 743 | 5,503 |
| `--notify` | 383 | 5,886 |
| The dashboard | 3,297 | 9,183 |
| Dask code in `map` and `scan` | 2,439 | 11,622 |

The other large mechanisms are knowing an analysis again after a restart (3,484 lines in `campaign/identity`, `campaign/loading` and `executor/reads`), files and the ADIOS2 engine (3,347), and copies of an analyst's code (3,336).
The first could give way to a required `version=`, but a forgotten one would then give a wrong answer without a word. We kept them all.

## 0.7.0: the goal was 62,000

At `2bdf316a` there are 75,722 lines, so we missed it by 13,722.

### Where the lines are

| Package | 0.6.0 (`082635d1`) | `2bdf316a` | Change |
|---|---|---|---|
| All | 55,729 | 75,722 | +19,993 |
| `graph` | 11,604 | 13,179 | +1,575 |
| `scheduler` | 7,443 | 10,174 | +2,731 |
| `protocol` | 5,555 | 8,311 | +2,756 |
| `worker` | 6,165 | 7,768 | +1,603 |
| `executor` | 3,326 | 6,771 | +3,445 |
| `bridge` | 3,034 | 4,246 | +1,212 |
| `client` | 2,737 | 4,196 | +1,459 |
| `campaign` | 3,197 | 4,028 | +831 |
| `net` | 2,212 | 3,292 | +1,080 |
| `dashboard` | 2,845 | 3,043 | +198 |
| `analyses` | 2,494 | 2,423 | -71 |
| `cli` | 1,445 | 2,331 | +886 |
| `recording` | 1,911 | 2,124 | +213 |
| `native` | 587 | 1,765 | +1,178 |
| `datasets` | 0 | 808 | +808 |
| The modules at the top | 594 | 577 | -17 |
| `demo` | 387 | 445 | +58 |
| `local` | 192 | 196 | +4 |
| `preload` | 0 | 44 | +44 |
| `simd` | 1 | 1 | +0 |

| Kind of line | 0.6.0 | `2bdf316a` |
|---|---|---|
| Code | 35,656 | 47,691 |
| Imports | 4,015 | 6,018 |
| Docstrings and comments | 6,530 | 8,882 |
| Blank | 9,528 | 13,131 |

The files went from 409 to 603, and the longest from 822 lines to 634. Two long ones have more than one subject, and were not split.
`graph/ir/fields.py` has both the simulation's fields and the derived ones, and `protocol/control/placement.py` has the records of jobs and watermarks beside the placement.

### What each issue added

Commits seldom name their issue, so each file's net growth is counted for the issue whose subject its path suggests. That is rough: a quarter of the growth fits no one issue, and code that moved between subjects shifts the rest.

| Issue | Net lines | Mostly in |
|---|---|---|
| Scale | +3,431 | Templates, the compiler, decompositions, and joining through workers |
| Connect | +2,871 | The ADIOS2 engine, the readers of files, and streams |
| Particles | +2,755 | Particles, groups, moving windows and redistribution |
| Insight | +1,400 | `tailrace plan`, the diagnosis, the gateway and encryption |
| Code | +1,208 | Copies of an analyst's code, observed reads, and the identity of states |
| Ledger | +1,114 | Offers, reservations and checked segments |
| Unattended | +1,104 | The leadership log, stand-ins and racks |
| Speed | +936 | Kernels and the handoff to the sender |
| No one issue | +5,174 | The rest, such as the roles' state machines, shells and messages |

Code, Ledger and Unattended were to remove 4,000 lines between them, and added about 3,400. The old mechanisms did go, among them 1,640 lines that guessed what a function does.
Our wrong guess was that a simpler rule takes less code. "Copy the function" is one sentence for users, but 1,583 lines in `executor/copies`, and observing its reads takes 901 more.

### What we tried

[Two earlier searches](fewer-mechanisms.md) found little, and so did this third one.

| Search | Found |
|---|---|
| `vulture`, and a search for names that are unused within their own module's namespace | Only public names, callbacks, registered functions, entry points, fields that are only reported or compared, and the invariants that the simulator checks. |
| Messages that nobody builds, and parameters that nobody passes | No message, and a few defaults. |
| Coverage of `graph/{api,dask,rules,blockwise}` by 2,085 unit tests | They miss 155 statements. Half are in captures and streams, Dask's second kind of array, the fallback from a sketch, and `packed`, all of which are in use. |
| Repeats of four lines or more | Of the 40 longest, most are lists of fields or options that only have the same shape. |
| Reading about 5,000 lines of the client, the commands, the dashboard, `net/system`, `protocol/wire` and `graph/dask` | One copy of a helper for threads, of about ten lines. It is gone. |
| Code for earlier releases | All of it reads what users have stored. |

### What 62,000 would cost

These are the lines of the files that serve one feature alone. Its branches in shared files would go too, and are not counted.

| To drop | Lines | Running total |
|---|---|---|
| Particles and redistribution | 2,131 | 2,131 |
| The ADIOS2 engine, files and `tailrace replay` | 1,993 | 4,124 |
| Streams | 561 | 4,685 |
| `tailrace plan` and the diagnosis of overload | 747 | 5,432 |
| Going on from the states of earlier releases | 399 | 5,831 |
| The dashboard | 3,043 | 8,874 |
| The PCA | 1,886 | 10,760 |
| Dask code in `map` and `scan` | 1,992 | 12,752 |
| Observed reads | 901 | 13,653 |

All of that together just about closes the gap. Stripping every comment and docstring would not. We kept the features and the explanations.
