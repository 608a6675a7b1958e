# Steering, captures and peeks

[The benchmarks](figures-of-0.7.md#steering-captures-and-peeks) have the present figures. Of each table below only the bold option was built, so the others have reasons and no timings.

## How does a result reach rank 0?

It must be a published value, outlive a worker and the scheduler, end with its run, and be read without unpickling.

| Option | Why not, or what it costs |
|---|---|
| A client reads the result and calls `client.steer` | The run is unguarded whenever that client is away. |
| The keeper tells rank 0's primary | It is two hops shorter, but the value needs a replica, a fence and an order against values given by hand. |
| **The value rides the tally into the ledger** | Every worker holds the ledger, a new run has a new one, and the scheduler orders all values. Each ledger carries every value, hence the limits of 8 KiB and 64 names. |

A value enters the ledger with the same tally that moves its lane's head past it. A new keeper reads the records from that head on, so none is missed or counted twice.

The first version took 100 ms from `put` to `steering()` on an 8 MB field, where the alert alone took 12 ms. The scheduler gathers changes of the ledger, and the
value waited for its next tick. A changed value now goes out at once, which gave 17 ms.

A solver that holds the GIL leaves the value unread in the socket. `put` gives the bridge's thread a turn, but a simulation that asks before its `put` would be a
step later still, so `steering()` gives one too. Counting missed ticks to decide that went wrong as soon as idle ranks ran their ticks in batches. It now asks the shell.

## Where are the steps before an event?

| Option | Why not, or what it costs |
|---|---|
| A window carried as state | All `before` steps are copied on every step. The mean of a [carried window](figures-of-0.7.md#lags-and-windows) of 8 whole fields takes about ten times the CPU of a capture that keeps as many. |
| Lease the raw pieces, and compute `x` for all lags when the event comes | It saves one copy from executor to store, but needs tasks that run only sometimes, a graph `before` times as large, and the event sent to every worker. A scan's output cannot be computed again at all. |
| **The executor gives the store each step of `x`, and the head lists those to keep** | One local copy and one to the standby on every step. The graph is that of one step, and any `x` works. |

The lease is part of the lane's head, so it needed no message of its own: records commit it, the ledger spreads it, and the placement keeps it after the run.
The price is that each record carries it, which is why it lists 16 captures and 1,024 steps at most.

The handle is published at the event, and not when its last step has come, because a run that stops itself never puts that step.

A wrong guess: that one step under way at a time costs nothing. The next step waited for the ledger, and the ledger for a tick, so an 8 MB capture
took 100 ms a step. Sending such a lane's head at once gave 18 ms.

## How does a peek get a running job's mean?

A fresh time average of one step is no answer, and the job cannot publish the whole on every step.

| Option | Why not, or what it costs |
|---|---|
| The job names in advance what may be fetched | The analyst must foresee it, and it needs tasks that run only sometimes. |
| Save the state, and resume a second job from it | All of the state passes through files for the sake of one array. |
| Match the scans by the digests that campaigns use | Those cover the whole definition, so a PCA with another `thin` would not match, and that is the case wanted. |
| **Pair the two programs' slots by the tasks that update them** | It costs the running job nothing, and takes seconds in the client at 4,096 ranks. An analyst's function is compared by its pickle, which has its file and line. A mismatch is a refusal, and never a wrong value. |

The peek holds no lease on the state. If it did, a job of the lowest priority could pin a higher one's memory. It takes the state while the lender
starts the same step from it, and otherwise tries the next step.
