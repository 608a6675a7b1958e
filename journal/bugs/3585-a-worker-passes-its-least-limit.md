# 3585: Analyses that move whole fields can take a worker past its least limit

State: fixed. Harm: promise. Found by the suite.

## How it showed

`test_analyses_that_each_move_a_whole_field_keep_to_the_limit_that_their_refusal_names` once saw 575 MB, with a limit of 572. Most such peaks came well after the first step.

## Cause

It was not traced. Two recent changes were suspected, and neither is the cause. These runs had 15 copies of the test on 32 cores at a time.

| Variant | Runs over the limit | Highest peak, MB |
|---|---|---|
| As it was: a step claims twice its peak | 6 of 35 | 634 |
| A loan for each batch, as before | 3 of 15 | 615 |
| No huge pages | 4 of 15 | 604 |
| A step claims three times its peak | 1 of 20 | 596 |
| **Four times** | 0 of 20 | 557 |

## Fix

The margin of four peaks was taken back. [Bug 4413](4413-a-first-step-claims-no-memory.md) has the causes and their fix.

## Later

The margin was taken back once the cause was known. See [4413](4413-a-first-step-claims-no-memory.md).
