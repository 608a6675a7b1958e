# The feed, and SIGTERM

The tester of these two parts, a model, wrote neither. Every try used real processes on four cores of a busy machine.

## What it found

| Bug | Harm | |
|---|---|---|
| [6402](../bugs/6402-growing-capture-is-lost-at-the-time-limit.md) | lost | A capture that still lacked later steps was never saved at the time limit. |
| [6401](../bugs/6401-recorder-outside-the-allocation-saves-nothing.md) | lost | A recorder saved nothing if only the workers had the signal. |
| [6400](../bugs/6400-sigterm-never-ends-a-busy-recorder.md) | stops | Frequent checkpoints kept SIGTERM from ending a recorder. |
| [6403](../bugs/6403-watch-ends-at-an-early-replacement.md) | stops | `watch` ended if its recipe was replaced before any run. |

All four are fixed. A recorder also warned of a lapsed lock as it exited, and no longer does.
The first fix let the recorder's goals move for as long as the workers were leaving. It then chased the rows of skipped steps until Slurm killed it, which only the try under Slurm showed.

## SIGTERM

About 30 tries compared each receipt with the saved rows, states and captures, and the running sum with NumPy's.
Nothing accepted was missing with two recorders, a hung analysis, a slow simulation, a redistribution or a replacement under way, the states' directory locked for 11 s, or any one of three workers killed or paused.
Nor was anything if the workers' signal came 8 s before the recorder's, or up to 0.1 s after it.

Two cases lose steps, as the guarantees say. An analysis with a backlog was saved only as far as it had come at the kill. Recorders whose signal came 1 s before the workers' missed nine steps.

The Slurm script ran to its time limit with ranks that write a checkpoint, ignore the signal, or die of it. Each time every accepted step was recorded and saved, and the next link counted each step once.

## The feed

Thirteen seeded stories of three runs each mixed legs, restarts, rollbacks, names, replacements, refusals, a hung analysis, captures, a killed or paused worker, a killed scheduler, and recorders that were killed or signalled and started again.
They compared three `watch` commands that began at different times, `job.results` read live and again, the recording, and in six stories the dashboard's CSV files in Chromium.
No step came twice, no value was wrong, and only a hung analysis' results came out of order. Two more stories did not finish, since their faulty recipe came between runs, and so replaced the good one.

In one story the hung analysis had not woken by the end. In two, a recorder that was started again asked for `--replace`, as the manual says, since its file had been edited. These differences remain:

- If the ranks close before the cluster has taken up their last leg, `watch` and `job.results` have nothing for that leg's skipped steps. A recording has `missed` rows there.
- A `watch` that starts while a replacement has yet to begin prints nothing of the job that is still running.
- The source line in a refusal comes from the recipe's file as it is now, even if that was edited after the submit.

A plane of a field of four axes had each step's place in its title and its CSV file, through legs and a restart (6014).
The banner stayed amber through two redistributions while a job was refused, and a late dashboard never turned red for an old firing (6015).

## Not tried

A disk that is full or whose writes hang, skews between real machines, several ranks outside Slurm, streams, particles, `--on-alert`, and `watch --start`.
