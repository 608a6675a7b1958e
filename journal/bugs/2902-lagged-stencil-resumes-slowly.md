# 2902: To resume the lag of a stencil, every worker goes through all ranks' chunks

State: fixed. Harm: promise. Found by the wide tester.

## How it showed

A worker that resumes should [look only at the chunks near its own](../fan-in.md). For `time_average(derivative(np.gradient(phi, axis=1)))` it matched all old chunks against all new ones.
The values were right. These are the CPU seconds that one worker took to match the chunks, under another uneven grid:

| Ranks | A plain lag | The stencil's, before | Now |
|---|---|---|---|
| About 1,000 | Under 0.1 | 1.1 | |
| About 4,000 | Under 0.1 | 8.0 | 0.2 |

## Cause

An outline merged chunks only if they tiled a box. The lags of a stencil hold the halos as well as the blocks, so they overlap, and the outline kept all 11,617 of them.

## Fix

An outline merges chunks that cover a box, however they overlap. If their fingerprints show no tiling, `coverage.is_covered` marks them on the grid of their edges.
It first halves a grid of over a million cells, since staggered blocks can have billions.

## Test

`test_blocks_with_halos_become_one_box_unless_they_leave_a_gap` in `tests/unit/campaign/test_excerpts.py`, and a stencil among that file's restarts.

## Cost

Marking takes one assignment for each chunk, so the time still grows with the ranks.
A state that is published only in part, on staggered blocks, has ragged ends and fills no box. Its outline still lists every chunk: 0.4 s for each worker at 1,000 ranks.
