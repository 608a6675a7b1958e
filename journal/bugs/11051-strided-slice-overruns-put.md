# 11051: An admitted slice with strides overruns every `put`

State: open. Harm: promise. Found by the second tester of the clients and connectors, a model.

## How it showed

Each job was admitted under the default `put_timeout` of 0.2 s, with a contract of 180 to 192 MB. The times are the CPU time of the thread that puts, on a busy machine. 0.8.0 took as long for the first and the third.

| Block | What is read | Seconds of each put |
|---|---|---|
| float32, (N, 3, 3), 432 MB | `f[..., ::2, ::2]` | 0.26 to 0.33 |
| The same in int16 | The same | 0.43 to 0.80 |
| float32, (360, 360, 360, 16), 3 GB | `f[..., 0]` | 0.27 to 0.33 |
| float32, (50000, 8000) | A list of 900 columns | 0.31 to 0.34 |
| A view of float32, (N, 2, 2), with its last axes swapped | All | 0.29 to 0.33 |
| A view of uint8, (400, 400, 400, 3), with its last axis reversed | All | 0.75 to 0.86 |
| The first block, as a control | As many bytes in one run | 0.025 |

## Cause

This is from reading. `_why_beyond_ranks` in `scheduler/placement/memory_plan.py` allows 1 ns for each contracted byte. It counts neither the cache lines that a box passes over, nor the number of its innermost lines.
`next_stretch` in `simd/gather.h` takes about 12 ns for each such line, even of two elements. And one float32 from each cache line reads sixteen times the contracted bytes.

## Test

`tests/known/cases/strided_slice_overruns_put.py` has the second row, and is an expected failure. It showed in five runs of five. The third row has no test, since it needs 3 GB and is near the bound on an idle machine.

## What did not work

No fix was tried. The scheduler could count both costs for a contiguous block, but it does not know a view's strides.
