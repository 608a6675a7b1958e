# Names and folders

## Problem

By 0.4.0 the glossary had 50 words of our own, such as desk, seat, errand and twins, and folders had up to 45 files. A test even forbade two classes of one name,
which rewarded inventing synonyms. A reader who knew Kafka, Flink or Dask still had to learn all of it.

## Choice

Use the field's word where there is one, and group the files by the design's parts. The moves and renames were made by a script in three commits that change no behaviour,
after saved states had stopped depending on our names. Stored formats keep their old field names.

Entries of this journal from before then use the old words:

| Then | Now |
|---|---|
| lane, home, keeper, feeder | pipeline, partition, coordinator, task driver |
| head, base, track | watermark, state version, cursor |
| ledger, notice, tally | run state, schedule, progress report |
| standing, seat, enrolment | rank status, rank session, run session |
| a standing campaign | an active campaign |
| catalogue, desk, lobby, roster | job registry, request handler, rendezvous, membership |
| lifeline, uplink, adrift, farewell | control link, scheduler link, stale, end marker |
| stamp or time label, secure, spent | timestamp, replicated, expired |
| errand, chore | helper process, deferred task |
| shelf, portion | capture index, shard |
| leg, lineage, leftover | segment, restore source, draining job |
| custody, custodians, patience | absent workers, former holders, timeout factor |
| effort, gauge, border | step timing, step timer, step boundary |
| a turn of the background thread, the message `Turn` | catching up, `NextState` |

## Options that lost

| Option | Why not |
|---|---|
| "Offset" for head, and "report" for tally | Both already mean something else here: a place in bytes, and the answer to a seal. |
| "Rank update" for notice | The scheduler and the workers read it far more often than ranks do, where that name says nothing. |
| "Blocklisted" for benched | The status shows `benched` to users. |
| A state object for each run, in place of draining jobs | Not built. Draining is about 100 lines, and every holder of the run state would need a second one. |

"Partition" is also what the tests call a cut network. Kafka lives with both, and we found no other word that is usual.
