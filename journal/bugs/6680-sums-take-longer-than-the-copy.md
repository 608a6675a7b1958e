# 6680: Sums on a rank take up to 2.5 times as long as the copy that they replace

State: fixed. Harm: promise. Found by the author of sums on ranks, and widened by the tester of values.

## How it showed

Three moments of float32 made a Fortran rank's `put` 1.4 to 1.6 times as long as in 0.7.0. A sum of a reversed array, or along a short axis, took twice as long as its copy.

## Cause

The counts assumed a slow copy and the best order. They charged nothing for fetching a reversed array's elements one by one, and too little for each partial result.

## Fix

The counts suit a lone rank in the worst order, and include both costs. They are still an estimate: [the account](../sums-within-the-copy.md) has the cases that stay up to 1.4 times above a bare copy.

## Test

`test_ranks_make_only_as_many_moments_as_keep_up_with_a_copy_in_fortran_order` and two cases of `test_the_contract_says_why_no_rank_is_asked`, in `tests/unit/protocol/test_sums.py`.
