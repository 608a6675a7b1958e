# Relieving slow machines

## Problem

[The rule for stragglers](stragglers.md) was made and tried with one slow worker among six. At 256 workers, a slow link belongs to eight of them and a slow uplink to 64.
Of ten slow workers two were never relieved ([8702](bugs/8702-ninth-slow-worker-is-never-relieved.md)). A machine whose link ended epochs was never found slow ([8701](bugs/8701-slow-link-evicts-living-workers.md)).
And workers that kept up lost their ranks, at the price of an epoch for all ([8031](bugs/8031-balance-moves-ranks-off-equal-workers.md)).

## Choices

| Question | Options | Choice |
|---|---|---|
| When is a move worth an epoch? | Once a step has been skipped: that spends the ranks' buffers first. Once a step takes longer than the period: a simulation that waits for its analysis stretches the period to match. | Once the worker's own time leaves its stage no headroom, which is 80% of the period as before. The move that only brought results forward is gone, with its threshold and its exception for full links. |
| Whom does a summary name? | Only workers that have work to lose, as the tester proposed: a relieved link would then go unheard, and return at the end of each probation. One worker for each machine: a single starved worker would speak for seven sound ones. Everybody, for every stage: a flood of 30 pipelines on 256 workers would exceed a control message. | Every link without headroom, which is at most about 15 kB for 256 workers, and nothing in a calm run. Each pipeline still names eight, and those that cause skips come first. |
| Is a machine relieved as a whole? | For any stage: [one costly rank would idle half of a cluster of two machines](hung-or-long.md). | For the link alone, once half of its workers find it slow. Each tests the link for 0.3 s, and one that tests alone finds all of it. They return only when none of them finds it slow. |
| What outlasts an epoch? | All timings: an executor's are those of other ranks. | The link's windows, which hold rates. A window that spans two epochs counts as a lower bound, since the particles of new ranks may not have come yet. |
| Who was sound before a move? | Whoever the summary did not name: that is the bug itself. Nobody, if the summary was full: then nine costly ranks would be passed round the workers for ever. | Each timing carries the worker's pace in the epoch before. The worker was sound if that pace was nearer to its peers' than to its own now. |

## Wrong guesses

The earlier pace was at first the last that the worker had ever measured. In the first run on real processes, one of the ten slow workers was benched for five seconds, and so missed the move.
It was then never relieved, presumably because its last pace was from before the links slowed down. Only the epoch before counts now.

## Cost

A worker that is five times as slow as its peers, and still has headroom, now delays results by up to 80% of a step's period for as long as that lasts.
Over eight workers with slow cores take one move for each eight. If another epoch comes between a costly rank's move and its new worker's first timing, the rank moves once more.
