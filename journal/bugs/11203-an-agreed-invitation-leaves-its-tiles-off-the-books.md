# 11203: An invitation that is agreed to and passed over leaves its tiles off the books

State: fixed. Harm: promise. Found by seed 1100050 of [the generator](../one-generator.md), at `ceb5a862`.

## How it showed

As a run ended, a store held 968 bytes of a rank, where the scheduler's books said 712. The workers could so hold more than the plan allows, until the steps were analysed.

## Cause

It is a relative of [7340](7340-a-declined-offer-leaves-its-tile-off-the-books.md). A new job was invited to six steps, and the rank agreed, and cut a larger tile that the job shares with an older one.
Meanwhile that older job had been promised further steps, so the new one started after those, and leased none of the six. The ledger knew that a step was cut again only from a lease or a declined offer. Once the new job had ended, it priced the steps by their earlier tiles.

## Fix

A step counts as cut again as soon as it is offered to a later job, whatever comes of that. `Admission` shows the ledger each round of offers.

Our first guess was that the job had ended in the very turn in which its offer was declined, so that the ledger had its new plan before it saw the verdict. That did not cure the seed. But it is a real gap, which a unit test shows, so `Ledger.adopt` now looks at the verdicts first.

A scheduler that takes over just after such an invitation, before any further change of the jobs, still reads the earlier tiles from the placement. Nothing that outlives a scheduler records that invitation. We saw no seed do this, and did not add a field for it.

## Test

`test_the_books_count_the_tiles_of_an_invitation_that_is_agreed_to_and_then_passed_over` in `tests/simulated/jobs/test_offers.py`, and the case `ends_at_once` of 7340's test. The seed passes too.
