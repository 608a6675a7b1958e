# What does a new epoch leave alone?

## The problem

Every fault, return or move closed all links between workers, offered every state and result to holders that had them, woke each rank from both of its holders, and reloaded every executor.
With 512 ranks, ten jobs and a step a second on four full cores, 0.7.0's latest alert took 1.6 s at a worker's crash and 1.0 s at its return. The ranks' offers took 1.3 and 1.0 s of that.

## What was done

The seal, the log and the fences are unchanged, so the leadership model is too. Its tests pass, and so did 40 seeds of the generator with late links and faults.

| Kept | The rule |
|---|---|
| Control links between workers | A sealed worker says `Goodbye`, and each end drops what comes until the other's next `Hello`. Only the dialler takes a link up again or ends it, so the two never race. |
| States, shards and results | An item remembers a worker that has had it too. If the same two hold it in two epochs in a row, nobody offers it. A failover no longer grows with the retained results of untouched pairs. |
| A rank's rest | Its standby sends no `Route` if its holders stay. |

A rank that moves also sends its summaries and timestamps at once on the control link. Before, they waited for the bulk link's handshake and a round trip.

These were not timed one by one. The tests in `tests/simulated/recovery/test_installs.py` count the messages that are gone.

## What failed, and what was left

- **A link that simply fell silent at the seal.** My first version sent no `Goodbye`. Seven simulated stories then evicted a worker, because a peer that had yet to be sealed took the silence for a cut. The close had been a message all along.
- **An answer to every `Hello`.** It was needless on a new link, and only a link that is taken up again gets one now.
- **Offering only what the primary has not confirmed.** I wrote it and took it out. A rank does not note which primary has confirmed a copy. If a new primary is sealed when the offer comes, the next epoch would then offer nothing, and lose the piece.
- **The links for large messages** still close, since they may have a long queue of void data.
- **Work in progress** is still void. Keeping it needs the values between executors to be sent again across epochs. Also, a lost worker's ranks are spread over all the others, so in a small cluster hardly any executor is untouched.
- **A rank that stays** still gets its contract again, and answers with its status and an offer. A new scheduler needs that status.
