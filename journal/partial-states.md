# A partial state on other ranks

## The problem

An analysis such as `time_average(u)[:, 1]` carries only the chunks under its slice. After a restart on larger blocks, the new chunk has elements that nobody kept.
Versions 0.4.0 to 0.6.0 filled those with zeros, on the guess that an analysis needs the same elements on any blocks. Everything else followed from having zeros in a state:
digests of what an analysis reads, trial compilations after an edit, and countdowns for lags. Eighteen entries in `bugs/` came of it, and three could not be closed
([1641](bugs/1641-sliced-lag-on-other-ranks.md), [1647](bugs/1647-padded-state-reset-by-an-edit.md), [2001](bugs/2001-blanks-mixed-into-a-block.md)), since the guess is false for a function that mixes its block.

## The options

| Option | Outcome |
|---|---|
| Carry the whole state | Rejected on paper. Every rank would send all of its block for the sake of one row. |
| Pad, and try each function for mixing | Built and undone before 0.6.0. See 2001. |
| Cut the new blocks at the old edges too | Rejected on paper. It needs no joins, but a function would get slivers that neither run has, and the slivers would multiply with each restart. |
| Work the old blocks out from the stored chunks | It cannot do so for the lag of a field with another shape. It remains for formats 1 to 3, which have nothing else. |
| **Store the blocks, and keep them** | Chosen. |

The helper process compiles the recipe on the ranks' blocks. If a possible earlier state does not fill an analysis' chunks or lags, it compiles again on that state's blocks,
and takes that analysis from there. The scheduler only compares the elements that a state has with those that an analysis carries. Once the state fills the ranks' blocks again, they are used.

## The numbers

Twenty-seven sliced analyses, with halos, lags, functions that mix their block, and edits, were compared with a run that never stopped. In this table the older formats were made by taking fields out of 0.6.0's files.
The samples `tests/unit/samples/sliced-states-*` were written by the three releases themselves.

| The state | Right in 0.6.0 | Right now |
|---|---|---|
| Its own, through three changes of ranks | 17 | 27 |
| Of 0.5.0 or 0.6.0 | 19 | 27 |
| Padded by 0.5.0 | 12 | 24 |
| Padded by 0.6.0 | 19 | 24 |
| Of 0.4.0 | 5 | 15 |

The three padded ones that stay wrong were spoiled before they were saved, by a step left out or by zeros mixed in. What each later step adds to them is right.
The other twelve of 0.4.0 have lags, which that format lacks, and they say that they leave steps out.

An average of four rows went from 1,024 ranks to 961. Compiling took 0.14 s of processor time, against 0.08 s on unchanged ranks, in one run each.
The traffic of the joins was not measured. All of such an analysis keeps the old blocks, so one that also reduces the whole field joins the whole field, and gets no summaries from the ranks.

## Wrong guesses

- A prototype took the edges of the stored chunks for the whole grid, so all the rest of the field became one block. Outside the stored chunks the ranks' edges now stay.
- A stored lag may be a slice of a block. Taking its ends for edges would cut an axis that no rank had cut, and break a transform along it. Only the widest chunks count.
- The countdown for lags that 0.6.0 has padded was to go too. It stays, for reading alone: without it an edit just after the upgrade could read their zeros.
