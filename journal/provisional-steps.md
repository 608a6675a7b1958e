# Skipping a step whose particles find no room

## The problem

Ranks vote for a step before they put it, which is what keeps `put` off the network. Its number of particles is known only afterwards.
So a step without room was `accepted` and `failed` ([5341](bugs/5341-step-without-room-is-accepted-and-failed.md)).

## The design

The first vote stays as it is. A second one follows the put, and until it is counted the step is **provisional** (`scheduler/flow/provisional.py`).

1. Each rank reports how far it has put, which tiles wait for room, and which are refused. The progress report merges that, and it does not grow with the ranks.
2. A refusal withdraws the step from its reader's priority and all below, which is how every other skip works. Once nothing waits, the leases are firm.
3. No executor begins a provisional step. No rank accepts a step that is firm for nobody, and one that is withdrawn from all is `skipped`.

A verdict may reach only the root's ranks, and then die with the root and the scheduler. So the successor must come to the same one.
Ranks therefore take nothing back. They remember their refusals, and leave them in their end markers. A tile that has once had room keeps it, on whichever worker.

| Option | Outcome |
|---|---|
| Publish `skipped` in place of `failed`, and leave the receipts alone. | Rejected on paper. The ranks would still say `accepted` of a step that nobody used, and lags to it would have no input. |
| Vote only once, after the put. | Rejected on paper. `wait_for_analysis` and the invitation of a new job both need a verdict before the put. |
| Skip the step for the readers alone. | Rejected on paper. The receipt could be true for only some analyses of the priority. |
| Begin the step, and withdraw it if need be. | Rejected on paper. Values that were computed from its lags would be on their way to other workers. |
| Decide from the sizes alone, as soon as all ranks have put. | Not built. It would spare equal analyses the wait for a slow reader, but has to promise room that a hang may then take. |

The fourth row is also why a job that reads particles may need a new epoch. The jobs before it have begun their coming steps.

## Two things that reasoning found

- If two equal pipelines share a tile and only the quick one has room, the tile used to be split. The quick one would now keep its half until the slow one had room for the same bytes again. So equals get their room together.
- A skipped step moves no lag. One step that nearly fills the room would stay as a lag, and keep all later ones out for good.
  So a step may overdraw the room if only lags are in its way, and it would fit beside lags of its own size. Limiting each step to its share of the room would have skipped single large steps that fit today.

## Cost

- A job whose particles never fit now makes its equals and all lower priorities skip every step, until it is cancelled. They used to go on.
- Those analyses also wait for a slow reader of particles, once its backlog no longer fits on the workers. The latency was not measured.
- A step waits for one more round trip to the scheduler, after its slowest rank. Without a scheduler it is not analysed until a stand-in leads.
- After a loss, the workers that are left take every tile that has had room, even beyond their own. No loss comes before their memory.

## Open

- If a rank dies between sending a refused tile and reporting that, the step of the aborted run can be `failed` where it should be `lost`. That rank never accepted it.
