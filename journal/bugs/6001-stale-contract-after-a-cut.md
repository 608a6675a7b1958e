# 6001: One healed cut loses accepted steps

State: fixed. Harm: lost. Found by a tester of 0.7.0, a model.

## How it showed

After 7.5 s of silence a rank dials new control links, and keeps the old ones. When the cut healed, the new link brought the present contract, and the old one then brought an earlier contract.
The rank cut its steps by that, and they were `accepted` and `lost`. It followed 4 of 65 cuts.

## Cause

`Links.assigned` took an assignment from any link to the primary's address, and made that link the primary one.

## Fix

Once a rank has heard a link, it lets go of the older links to that holder. [Late messages](../late-messages.md) has the design, and every other link.

## Test

`test_a_contract_that_comes_late_on_an_old_link_does_not_replace_a_newer_one` in `tests/unit/bridge/test_rank.py`. The tester's case on real processes now passes.

## Cost

One look at two or three links for each message that a rank gets, and one `Detach` for each link that it has dialled again.
