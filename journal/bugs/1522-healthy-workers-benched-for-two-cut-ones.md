# 1522: Healthy workers are benched if two others are cut off together

State: fixed. Harm: stops. Found by the tester of the final fixes. 0.5.0 has it too.

This entry has the design for [1521](1521-two-cut-workers-alternate.md), and for the workers that reach no peer in [129](129-healthy-workers-evicted.md).

## How it showed

As in 1521, but both cuts came at once. The healthy workers were often benched, with a failover about every 3 s. In one run 13 of 238 steps were accepted, and in 0.5.0 37 of 239. Up to three clusters shared two cores.

## Cause

- The blame went to the worker with the most opponents. The root of the relay tree has a link to every worker that is cut off, and each of those has few links. So with two cuts the root looked guiltiest.
- An epoch evicted one worker or machine, and the first term was over before the last culprit had been found.
- The only way to learn whether a benched worker had recovered was to let it serve.

## Fix

These rules have since become part of [one function](../who-serves.md), and the probes are in `worker/cluster/reachability.py`.

- **The largest side goes on.** A report names up to four workers that its sender still hears, and those contacts join the workers into sides (`scheduler/membership/fault_attribution.py`).
  Every side that is in dispute with a better one is benched in the same epoch. A side is better if it has the only copies, then if it has more machines, then if it hears ranks ([1742](1742-side-without-ranks-goes-on.md)), and then if it has more workers.
- Two healthy workers may have no link to each other. So a worker whose peer has been silent for 0.7 s dials a third (`Peers._call_witness`).
- **A term does not end while the worker's probes go unanswered** (`worker/cluster/reconnection.py`). It probes the worker that it lost touch with, if that one serves. Its report tells a new scheduler too.
  The exception is a worker that may hold the only copies, since the cluster might go on without its opponent instead.

The case now has one failover in 45 s, and 154 of 154 steps accepted.

We also drew 90 lasting cuts in the simulator, among 3 to 8 workers. These are the means of the `ok` steps, of about 350, and of the epochs in 70 s.

| Who is cut off from its peers | Before | After |
|---|---|---|
| Single workers | 324, in 10 epochs | 350, in 1 |
| Workers that have just joined | 237, in 14 | 350, in 2 |
| Whole machines | 277, in 10 | 350, in 1 |
| A group whose workers reach each other | 299, in 11 | 349, in 1 |
| Both ends of single links | 343, in 11 | 349, in 2 |
| Both holders of some data | 112, in 20 | 296, in 5 |

In two runs of the last kind no result came until the cuts healed. The cluster then waits for data that it cannot reach, and says so.

## Test

`test_no_healthy_worker_is_benched_for_two_that_are_cut_off_together` and the four tests after it in `tests/simulated/recovery/test_benching.py`, and `tests/unit/scheduler/test_membership.py`.

## Cost

A report has two more fields, and `CutOff` is a new message. Each benched worker sends one probe in an epoch, or one every 0.8 s while it is cut off. A short silence may open one more link between workers for the rest of the epoch.

## What did not work

- Keeping every worker out until its probes are answered left one simulated run with no result. Trying those that may hold the only copies gave it 327.
- Benching a culprit's neighbours with it, whichever side they were on, scattered a cut that ran through both machines. One run had 21 epochs and no result.
- Where nobody hears anybody, benching all but one failed the test of a slow network: the evictions never ended. Results from the last worker probably hid the storm. Such an epoch still evicts one.
- Probing any serving worker missed a single bad link. One run kept its 27 epochs.
