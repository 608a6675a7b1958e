# One recovery path

## Problem

Pieces, time labels, static arrays, carried state, results and the fact that a rank has closed must all survive a worker.
Failover, joining, leaving, a new job and a restarted scheduler all move some of them. A mechanism for each pair would be
thirty mechanisms.

## Choice

Everything is an item with a key, and the placement says which two workers should hold it. Every change is a new epoch,
after which each holder offers what it has, and is asked for what is lacking. Links between workers last one epoch, so no
message needs an epoch check or a retry.

The price is that submitting a job restarts the other analyses' current step. A kill costs 0.1 s of results with 4
workers, so we thought it not worth a second path. It was: see [amendments.md](amendments.md).

An executor's crash is the one exception. Through an epoch, an analysis that segfaults on every step would restart all the
others twice a step. So the store keeps an executor's inputs, and replays them to a new one.

## Where to resume

| Rule | Outcome |
|---|---|
| After the last result that **any** surviving keeper holds | Wrong. Simulator seed 3497, one in 4,000, lost a result to a single fault: a keeper reported a record that only it had, and died before handing it over. |
| The same, ignoring benched keepers | The same hole. |
| After the last result that **every** surviving keeper holds | Chosen. A result is visible only once both keepers have it, so nothing that was seen is redone, and nothing rests on one copy. |

"Any survivor" was the starting design's rule, and looks like the cautious one.

A returning worker may hold work that a later epoch did again, differently if the analysis draws random numbers. Each lane
lists the steps at which recent epochs resumed, and the worker drops whatever lies past the first one that it missed.

## Beyond the promises

- With both keepers gone we first resumed from the scheduler's last commit. A reader who had seen two more results then
  got a running sum without them (seed 3063). State is now forfeited, and starts again visibly after the last step that
  could have been published.
- Results of which no copy was left were first reported `lost`. The checker objected that `ok` had changed to `lost`. They
  now raise `ResultsMissed`.
- A restarted scheduler once built on a stale worker's placement while the only current worker was cut off (seed 1435). It
  now waits if the missing workers could have gone on by themselves.

## What the simulator missed

After 4,000 seeds passed, a review of the code found 22 more defects. Most lay in what the simulator leaves out: the thread
race in `put`, child processes that keep a socket open, memory, and ranks that are paused or cut off. Two others were in
the state machines:

- A rank read a redirect from a link that it had already hung up on, took it for an empty contract, and said `accepted`
  for nothing. It showed only when another variant changed the timing. Now no machine hears from a link after hanging up.
- A rank asked its new primary to release a piece before that had arrived, and `close` sat out its timeout. The simulator
  found the cause once it judged how long `close` took.

A second review and the last fault tests found three more.

| Defect | Now |
|---|---|
| How far a run had come was known only from the ranks' reports, which a new epoch forgets. A simulation that died in between ended before steps that it had been told were accepted. | The pieces that a worker holds count too. |
| With all who knew a verdict gone, a rank took an unlisted step for a skipped one (seed 4934). | Such a step stays `pending`. |
| Two workers stood by for each other, and a third joined one of them. That one was then in every pair, so a new scheduler could not rule out that it had gone on alone. | A newcomer takes over a share of the second copies. |

Seeds that we had never run found one more, about once in 60,000. A worker with no rank has no votes to pass on, so steps can be admitted
while its ledger is stale. With the scheduler and all the other workers gone, the new scheduler took that ledger for the last, and published
accepted steps as `skipped`. It now needs one worker that had ranks, or else treats those verdicts as unknown. Running the same 20,000 seeds
after each change had felt like more cover than it was.

Another new seed (715173, at 2003322) needed only a rank's death. Offers can be decided out of order, and a rank sent each step as soon as it was
admitted. So step 223 was accepted everywhere while 221 awaited its verdict, and died with the rank. The lag of 223 was then gone. A rank now
sends its steps in order, and on a new link it sends the unconfirmed ones again before any other.

A review that set out from those two found two more, each beyond one fault, and each a wrong answer where `ResultsMissed` or a restart was due.

| Defect | Now |
|---|---|
| The scheduler and the tree's root died with a verdict that only the root's ranks had heard. If a rank then left, the open offer was withdrawn, and an accepted step was `skipped`. | Offers inherited without the root are unknown if they are withdrawn. |
| With the scheduler and one keeper gone, the other keeper's latest results were thrown away with the doubted state, and computed again (seed 228986, at 008879d). | They stay, and only the state is forfeited. |
