# 112: A firewall's refusals make living workers pass for dead

State: fixed. Harm: lost. Found by the core tester.

## How it showed

For 8 s a firewall answered with ICMP "port unreachable" between the scheduler's machine and the other two. The scheduler gave their workers up, and the states were forfeited.

## Cause

The kernel reports that message as `ECONNREFUSED`, just as it does a reset, and any refusal counted as a death.

## Fix

- After a refusal, a second socket dials with `IP_RECVERR`. An ICMP message lands in its queue of errors, and a reset does not (`sockets.answers_with_reset`). Only a reset counts.
- A firewall can send resets too. So while most machines are missing, their refusals count only once a rank or a worker from some other machine has kept a link to the scheduler for 3.4 s (`Sealing._may_be_walled_off`).

- That left a firewall with resets between the scheduler's half of the machines and the rest. That half sees what it would if the other and the simulation had crashed, and it aborted the run.
  Under [the leadership log](../leadership.md), a half that reaches no rank leaves the other 10 s, in which a stand-in there takes the cluster over.

A firewall that resets the links between the ranks and most of the cluster still aborts the run, as the ranks' death would. The manual states that limit.

## Test

`tests/unit/net/test_links.py` uses a real firewall, with IPv4 and IPv6. `tests/simulated/recovery/test_evidence.py` has the firewall that resets, and the three ways in which real deaths are then believed. `test_stand_ins.py` has the firewall between two halves. The case passes.

One test had to change. `test_no_epoch_begins_without_both_coordinators_until_they_are_known_to_be_dead` demanded that two refusals among three machines be believed with nobody else in reach. It now has a rank connected, and asserts the same.

## Cost

A refused dial takes a second round trip. If most machines really die at once, the failover takes some 4 s longer. With no simulation running, it waits for a simulation, a new worker or `give-up`.

## What did not work

- Waiting for the ranks instead of aborting, or distrusting refusals whenever they would cost both copies, was rejected on paper. Either would leave real crashes, which are far commoner, waiting for an operator.
- The simulator's firewall at first stood anywhere. 8 seeds of 300 failed, and none once it spared a scheduler with one of two machines. The one that we traced had its run aborted in the way described above.
- Believing only an orderly close, which no firewall forges, was tried on real processes. A killed rank was still noticed beside two healthy workers, even if it held the GIL, because its standby sends it nothing.
  But one that held the GIL was not noticed with a single worker, or after a worker's crash, and its run stayed open. That is far commoner than this firewall.
