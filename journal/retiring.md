# Retiring a worker, and stopping a cluster

## The problem

In 0.6.0 SIGTERM meant both "hand over" and "the cluster ends", and a worker had to infer which. It took the second if all workers that it knew of were leaving.
When all got SIGTERM and the new ones came 10 s later, they exited with code 0 and the only copies: three steps were lost, and the states reset.
[107](bugs/107-sigterm-cut-short.md), [109](bugs/109-sigterm-between-runs.md), [1043](bugs/1043-lost-machine-keeps-workers-from-stopping.md) and [1045](bugs/1045-sigterm-while-the-scheduler-restarts.md) each moved that line, and each fix brought the next bug.

## The options

| Option | Outcome |
|---|---|
| Infer better: a flag from the scheduler, probes of peers, notes beside the contact file | This was 0.6.0. Pairs of stories with the same events need opposite answers, as 1045 shows. |
| Stay while holding anything | Rejected on paper. Every worker that has served holds old results, so none would ever leave. |
| Stay while something is irreplaceable, and otherwise leave without a word | Rejected on paper. Two coordinators that retire together would take a finished job's results with them, beside an idle peer. |
| Stay while something is irreplaceable. Otherwise hand over only what a peer takes now. Stop by a command. | Chosen. The flag, the probes and the notes are gone. |

With the same replacement, on steps of 5 s, no step is now skipped or lost. That is from one run.

## Details that mattered

- Workers did not know which states are saved. A save now tells the scheduler, and returns only once they have heard, since a signal may follow at once.
  The placement lists only the saved states of jobs that are over. A running job holds the workers anyway, and every checkpoint would otherwise amend the placement.
- Results that a recorder has yet to write count as irreplaceable, or retiring would bring back [326](bugs/326-results-never-recorded.md).
- The rule asks whether the cluster holds such data, and not whether this worker's copy is the last. Two holders that each counted on the other would both leave.
- A flat 10 s for the results of finished jobs lost them when no scheduler led for that long: [2962](bugs/2962-retiring-workers-drop-finished-results.md). So a worker whose handover stands still probes its peers after all.
  Unlike in 0.6.0, an answer can only make it stay longer, and irreplaceable data does not depend on any.
- On `tailrace stop` the scheduler goes last, so that no worker takes its end for a fault.
- When Slurm ends a job it signals the scheduler too, so `tailrace stop` may find nobody. In the test of a requeue the workers then stayed until Slurm killed their parent, and the job was not back in the queue after 60 s.
  The batch script now repeats the signal, and so does a worker whose parent command is gone.
- Now and then a batch job took over a minute to end. We first blamed the recorder's lock, and then ranks that waited in `close`, and the hang outlived a fix of the second.
  The likely cause is the step that listens for warnings. Its new trap for SIGCONT began another `sleep 60` as Slurm sent SIGTERM, and that orphan held the step's output open. It now sleeps for a second.
- The fix that missed has stayed: after Slurm's own signal the workers keep 8 s, and the script does not stop the cluster under the ranks' last put.
