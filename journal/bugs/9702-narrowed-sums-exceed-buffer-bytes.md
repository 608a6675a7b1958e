# 9702: Sums of narrowed elements exceed `buffer_bytes`

State: fixed. Harm: promise. Found by the tester of the ranks' fixes, a model. No release had it.

## How it showed
A job summed `x.astype("float32")` of a float64 field on every step, and read those elements on every second step. The rank held 1.8 times its `buffer_bytes`, where 0.8.0 held 0.9.

## Cause
Only the steps without the elements made the sum, so its copy [took their place in the step's buffer](../sums-after-put.md). But that copy has the array's own type. It was twice as large as the narrowed elements, and all buffers grew to fit it.

## Fix
A step for fewer pipelines makes further sums only if they and their copy fit in the buffer of a step for all, within the 5% by which buffers may be too large anyway. Otherwise it sends the elements. The results have the same bits.

## Test
`test_a_step_sends_narrowed_elements_if_their_copy_for_a_sum_would_not_fit_in_its_buffer` in `tests/unit/protocol/test_sums.py`. The first case now holds 0.92 of its `buffer_bytes`.

## Cost
Such a job sends its narrowed elements on every step, where 0.8.0 sent only sums on every second one.
