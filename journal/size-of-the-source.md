# The size of the source

The goal for 0.7.0 was under 62,000 lines of Python, with all its features. At `2bdf316a` there are 75,722, so we missed it by 13,722.
The count is that of `wc -l` on `src/**/*.py`.

## Where the lines are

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

## What each issue added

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

## What we tried

[Two earlier searches](fewer-mechanisms.md) found little, and so did this third one.

| Search | Found |
|---|---|
| `vulture`, and a search for names that are unused within their own module's namespace | Only public names, callbacks, registered functions, entry points, fields that are only reported or compared, and the invariants that the simulator checks. |
| Messages that nobody builds, and parameters that nobody passes | No message, and a few defaults. |
| Coverage of `graph/{api,dask,rules,blockwise}` by 2,085 unit tests | They miss 155 statements. Half are in captures and streams, Dask's second kind of array, the fallback from a sketch, and `packed`, all of which are in use. |
| Repeats of four lines or more | Of the 40 longest, most are lists of fields or options that only have the same shape. |
| Reading about 5,000 lines of the client, the commands, the dashboard, `net/system`, `protocol/wire` and `graph/dask` | One copy of a helper for threads, of about ten lines. It is gone. |
| Code for earlier releases | All of it reads what users have stored. |

## What 62,000 would cost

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
