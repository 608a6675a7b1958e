# 10002: Beside a higher flood, a lower job's second copies never move

State: fixed. Harm: stops. Found by the tester of the record, a model.

## How it showed

In the setting of [10000](10000-a-second-alert-skips-for-a-lower-flood.md), a job below the flood held a static array. A worker that got SIGTERM had not left after 120 s, and the cluster stayed `recovering`. In 0.8.0 it took 9 s.

## Cause

Since `1bc08287`, copies between workers wait for grants at their readers' priority, and an overloaded higher job never leaves a gap.

## Fix

Until an epoch's copies are complete, each link from another worker first gets the share of one rank of the top priority. The worker then left after 4.9 s.

A least share at all times was rejected on paper, since a lower job's handovers would then take a sixth of a slow link from a higher job that needs it. So was putting repairs first, which would stop the top job for as long as a lower one's backlog takes.

## Test

`test_copies_get_a_share_beside_a_higher_flood_while_they_repair_the_cluster` in `tests/unit/worker/test_grants.py`.

## Cost

During a repair, a higher job that needs all of a link gets only its ranks' part of it, as in 0.8.0.
