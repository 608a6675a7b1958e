# 882: A job's static piece is not offered in a new epoch

State: fixed. Harm: stops. Found by a unit test written for [508](508-static-copy-for-each-job.md), and not seen on real processes.

## How it showed

With three jobs, of which two had their static pieces replicated, the rank offered only the third to a new primary.

## Cause

The replicated pieces' empty entries stayed in the outbox behind the third, and only pieces without an entry were offered again. Had both of their holders gone, those jobs would have waited for good.

## Fix

A piece whose entry is empty is offered again too.

## Test

That of 508.

## Cost

None.
