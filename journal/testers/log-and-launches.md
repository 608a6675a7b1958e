# The tester `cluster`: the fixes of 4523, 4521, 4508, 4526, 3522, 5037, 5361 and 5206

I read the changes and tested 154718c9 for half an hour, on real processes and four cores of a busy machine.

## Finds

Each repeated, and its control passed. The causes come from reading.

- 5445, wrong: a rank that outlives its aborted run is spliced with the restart, even under a name. The case passes on b4ebbfcf.
- 5442, wrong: unnamed ranks that are slow to reach the cluster pass for young ones, and a spliced run goes on.
- 5441, stops: simulations that start together fill the workers' places to wait, and none gets a run. The case passes on b4ebbfcf.
- 5446, stops: the refusal of doubled ranks spreads for good to a serial simulation. The case passes on b4ebbfcf.
- 5443, stops: on a full disk, a waiting joiner changes the default memory limits, and the next leg waits for the log.
- 5444, stops: on a full disk, a retiring worker leaves between runs, and the next run waits for the log.

## What held

- **Ahead of the log.** Four runs on two to four machines had 392 redistributions and 1,647 accepted steps. The log was stalled, out of inodes, or read-only for the leader alone. In each of 45 such spells a leader or worker was killed, paused or cut off, a worker joined or retired, or a job was submitted. A checker compared the ranks' verdicts, the order of results, two running sums and the raw values. All were right. Three larger jobs that were submitted on a full disk had all their steps accepted.
- **Most machines silent.** Eight pauses or cuts of 20 to 37 s spoiled none of 347 accepted steps. Results resumed within about 2 s of each return. The case `most` of 4521 passed once.
- **Ranks started by hand.** A restart was served after the old ranks had been cut off, paused and then killed, or killed with the scheduler, each before the first step. A later simulation waited its turn behind a run without a job. Twelve simulations in turn from one pool were all served.
- **States in turn.** Sixteen states at the planned limit went on through six borders, in two runs. Those had a doubled redistribution, a paused worker, a killed scheduler and a killed worker.
- **5361,** once each on real processes: closed ranks ended as `closed`, and a killed one as `aborted`. `close` took 30 s, and the last leg had no `skipped` results, as in 4139.
- **3522,** once: `close` took 3 s beside a paused rank, after a leg ahead of the log and a killed scheduler. The verdicts agreed.
- **5037.** A link to the folder or the file, a read-only second mount and a copy of the file alone all led to the cluster. A rank and a worker in a copied folder waited, and then joined its own scheduler.

## Leads

- A folder of symbolic links to the cluster's files (`cp -as`) did not lead to the cluster within 8 s. It probably counts as a copy.
- From reading: the entry that resets `crashes` never goes ahead, so a log that fails just after a failover may hold up the next leg.
- From reading: a seal within a leg takes in a waiting joiner, and then needs the log.
- I had no time for the earlier testers' leads, or for a recorder beside a failing log.
