# 10401: Steps that were promised as sums are sent as elements

State: fixed. Harm: promise. Found by [the generator](../one-generator.md), with seed 810113. It came with the fix of [9702](9702-narrowed-sums-exceed-buffer-bytes.md), and was in no release.

## How it showed

Eight steps had been admitted for a sum when a second job asked for the same elements. The rank then sent the elements of those steps, which only the sum read. A store held 96 bytes of that rank, and the scheduler's books said 64.
With real blocks it takes a sum of narrowed elements, and each such step is then at least eight times as large as the room that the workers have for it.

## Cause

A rank cuts its promised steps anew under each new contract. Since 9702, a step sends elements if the copy for its sum does not fit in a buffer of that contract. The books price such a step by the contract under which it was offered.

## Fix

A promised step keeps its cut if the new contract would send more for the same readers. Its copy counts against `buffer_bytes` until it is put.
A rank may still vote for an older offer under the new contract. So the books price an offer that is still open at the elements.

## Test

The last two tests in `tests/unit/protocol/test_sums.py`: `test_a_step_that_was_promised_as_a_sum_stays_one_when_another_job_asks_for_the_elements` and `test_the_books_price_an_open_offer_of_a_sum_as_elements_once_another_job_asks_for_those`.

## Cost

In tight memory the new job may wait until the open offers have passed.

## What did not work

These were weighed on paper. Pricing all the promised steps at the elements makes the books true, but prevents nothing, since ranks get a job's contract while it still waits for its memory.
Making the sums for every older offer would take the rank past `buffer_bytes`, which ranks above the workers' memory. Refusing those offers would cost steps.
