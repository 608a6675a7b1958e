# Carried state is copied on every step, but for what has not changed

A published result must survive a worker, and so must the state that the next result builds on. There are two ways.

| Option | Commit | How it works |
|---|---|---|
| **Every step** | `afe9730` | A step's record is written once its state is on two workers. |
| Every k steps | `b0f3ed6` | Only every kth record waits for a copy. The records in between list the steps since, whose pieces stay live. Each new epoch replays those steps without publishing them. |

The method and the noise are as in [second-copy.md](second-copy.md): 64 ranks of 1 MiB, 4 workers, ranges of three runs,
CPU for one step. Every answer was right, also after the kill, and replay with k = 4 passed 300 seeds of the simulator.

## Small state: the main job, with its PCA of 64 features

| `--flood 100` | Every step | k = 4 |
|---|---|---|
| Last put to last result, waiting, ms | 6.2-6.8 | 5.5-6.3 |
| The same with `wait=False`, ms | 15-16 | 16-19 |
| Worst stall with `wait=False`, ms | 5.0 | 13 |
| Stores' CPU, ms | 47-50 | 48-56 |
| Workers' memory, GB | 0.56 | 0.70 |
| Steps a second under overload | 68-81 | 57-68 |
| Longest gap between results after the kill, s | 0.28-0.30 | 0.29-0.31 |

Replay saves under a millisecond, and holds three more steps of pieces to do so.

## Large state: a running sum of the whole field in float64

The state is 134 MB, twice a step's pieces. Steps take 0.4 s. The first pair of columns ran in turn with
`--state --period 0.4 --steps 8 --flood 30`. The second ran later and under more load, with `STATE_EVERY = 16` and
`--state --period 0.4 --warm 16 --steps 16 --kill-at 14`, which kills late in the cycle.

| | Every step | k = 4 | Every step | k = 16 |
|---|---|---|---|---|
| Last put to result, waiting, ms | 74-80 | **48-61** | 79-88 | **61-68** |
| Worst of those, ms | 91 | 91 | 129 | 95 |
| Stores' CPU, ms | 292-306 | **170-198** | 303-319 | **175-190** |
| Executors' CPU, ms | 298-326 | 275-300 | 316-332 | 315-346 |
| State between workers, MB a step | 134 | **34** | 134 | **8** |
| Steps a second under overload | 6.4-7.3 | 6.8-8.4 | | |
| Memory of ranks, and of workers, GB | 1.23, 1.38 | 1.30, 1.72 | 1.24, 1.44 | 1.71, 2.31 |
| Longest gap between results after the kill, s | **0.6-0.8** | 0.9-1.2 | **0.5-0.6** | 2.6-3.6 |
| Latest result after the kill, from its put, s | **0.1-0.3** | 0.4-0.7 | **0.2** | 2.2-3.1 |

Here replay wins the steady state: with k = 4 the workers use about a quarter less CPU, and the median result comes a
quarter sooner. Throughput hardly moves. Going on to k = 16 saves no more CPU, probably because in both options the
state still passes from the executor to its store and back on every step. The overload figures come from 3 s bursts, and
are rough.

## Choice

Copying on every step stays, although it loses on CPU and delay for a state as large as the field.

- The main job's state is small, and there replay only costs.
- Replay is right only if an update gives the same state twice. One that draws random numbers would silently go on from
  another state than its published results came from. A copy needs no such rule.
- Every new epoch replays, also one that only adds a job or a worker.
- Live pieces fill the ranks' buffers. A rank with 48 MB pieces has four, so it would have to hand pieces over to the
  standby, which is the traffic that [keeping the second copy](second-copy.md) avoids. This case was not measured.
- It takes a second path through the keeper and the feeder, and a step that succeeded can fail when replayed.

If analyses with field-sized state become the main load, `b0f3ed6` is the place to start, with k chosen for each analysis.

## How many versions

`submit` reserved three versions of the state, each on two workers. With a POD's state at 28 times its field, a field larger than
one worker's memory then needed over 260 workers, before anything else was counted.

The three was also wrong. The keeper starts the next step without waiting for the ledger, and only the ledger frees a version, so
with the scheduler away a backlog made a version for every step. A large state now has one step under way, which makes two versions
a true bound, and a small one has as many as it has room for (2508ce7). The cost is a ledger's round trip between a large state's
steps. With the smaller basis of [pca.md](pca.md), the reserve went from 168 to 86 times the field.

The same commit moves state less. The executor keeps the bytes that it last saved, so the store sends them back only after a failed
step or a restart. It keeps those bytes, and not the live objects, which may be views of a piece or of each other. Stores receive
state into reused memory. In one run each on a busy machine, the workers' CPU for a step of an 81 MB field went from 2.6 to 2.0 s for
the POD, and from 0.53 to 0.34 s for the running mean.

Saving straight into the store's shared memory would avoid two more copies, but add one back, since a task may overwrite its state.
It would also give analysts' code a writable view of the store. We did not build it.

## Leaving out what has not changed

A POD of Halden's field sent 21.5 times the field to the second workers on every step. Once its basis stays frozen for a batch
([pca.md](pca.md)), nearly all of that is the same bytes again. So are the older values of a window or a lag.

| Option | Why, or why not |
|---|---|
| Replay, as above | It needs an update that gives the same bits twice, and 17 steps of leased pieces. |
| Finding unchanged arrays by a hash or a comparison | It reads all state on every step, which costs as much as the POD's own pass. |
| Each large array is an item of its own, named by a manifest | An array is obsolete once no live manifest names it. A worker cannot tell that before it has those manifests, and each lease (checkpoints, peeks) would have to reach the arrays too. A retried step could mix two attempts' arrays. Not built. |
| **Large read-only arrays are parts of the one state item** (7d2436d) | The rules for keeping, voiding and securing an item stay as they were. A part lives while some item refers to it. |

A read-only array cannot have changed, so its address is enough to recognise it. Writable arrays stay in the parcel, so code that
updates its state in place works as before. The executor reads the parts, called blobs, in the store's shared memory and keeps none.

A new state is pushed with its new blobs only, and the receiver finds the others in the states that it holds. After a failover the
new standby holds none, and the next state could overtake the whole copy of its base, and then be sent whole as well. So a step waits
until a base with blobs is on both workers. If a blob is missing all the same, the receiver asks for the whole item.

Memory is reserved for a second version of only the share that `with_turnover` declares. The first step after a resume renews all
of the state, and can briefly exceed that reserve. A running mean changes every element on every step, and gains nothing here.
