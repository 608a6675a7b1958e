# 326: Results of accepted steps never reach the recording

State: fixed. Harm: lost. Found by the operator tester.

## How it showed

Rows were `missed` if the batch job was killed after "Saved the states", or if the recorder was away while the cluster dropped results. Captures beyond 16 were lost the same way. A field's 17th shape was left out.

It took no fault. With two results of 4 MB every 0.08 s on workers of 1 GB, a living recorder of 0.5.0 missed 110 of 182 accepted steps, and 5 of 35 captures.

## Cause

The message did not wait for the rows. The workers keep results in a bounded room, and dropped the oldest without knowing of any recorder. A field had at most 16 variables.

## Fix

The command says that a checkpoint is saved only once the rows up to it are on disk too. A field's further shapes go to one more variable, as text. The Slurm script starts a killed recorder again.
A recipe's analysis holds up to 128 captures, if they fit in 32 MiB and 4,096 shards.

Recording now counts as the last stage of an analysis:

- A recorder tells the scheduler that it follows the campaign (`Follow`). That is in the placement, so it outlasts the recorder, the scheduler, a replacement and the run. Only a cancel, or a recorder that ends on purpose, takes it back.
- It tells both coordinators how far it has come (`Recorded`). Neither drops a later result, and a capture is not displaced until it is saved.
- When there is no room for another result, the coordinator does not write it. The step keeps its lease, the credit window fills, and whole steps are skipped, as for any slow analysis.
- Once that wait or the recorder's silence has lasted 20 s, the analysis counts as hanging. It is suspended, and the others go on.

The room is 90% of a worker's share for results, divided among the coordinators that send it any. An analysis waits when less is left than an eighth of what it holds itself, so large results wait first and an alert goes on for long.
One that has nothing unrecorded may always add a result, which rules out a deadlock between jobs and covers results larger than the room.

Version 0.6.0 left three holes, which are now closed:

- The scheduler forgot a job 32 runs later, and gave its captures' room to new jobs. The recorder now tells it of each job that is wholly on disk (`JobEntry.is_recorded`), and nothing of any other is dropped.
- Each new run could add one result beyond the room, which only that forgetting had bounded. An analysis now also waits if stopped jobs' results fill the room.
- A capture that was displaced while it still lacked later steps could not be waited for. It now stays until it is whole. That takes no memory beyond the quota, since all growing captures lie within the last steps of one.

Results are in memory, so they still go with a cluster that is killed before the recorder returns.

## Test

`tests/cluster/campaign/test_absent_recorder.py` kills the recorder, with and without the coordinator. `tests/simulated/jobs/test_recorders.py` has the skips and the suspension, and `test_results_stay_until_they_are_recorded_and_the_largest_wait_first` in `tests/unit/worker/test_results.py` the room.
In `tests/cluster/campaign/test_batch_jobs.py` are `test_no_capture_is_dropped_while_the_recorder_is_away` and, for the message, `test_a_backup_leaves_out_a_lost_folder_and_does_not_take_the_directorys_place`.
`test_a_value_that_changes_its_shape_type_or_coordinates_gets_another_variable` in `tests/unit/campaign/test_recording.py` has the shapes.
`test_a_job_whose_results_are_not_recorded_outlasts_any_number_of_runs` in `test_recorders.py` has the later runs, and `test_only_whole_captures_are_dropped_and_the_quota_holds` in `tests/unit/client/test_captures.py` the growing captures.

The tester's case `b` demands that all 60 steps be accepted as well as recorded. That is 240 MB of results with nobody to write them, so it now stops at its check of the receipts.

## Cost

Skips take the place of missed rows, and they reach every analysis of that priority. These are three workers of 1 GB on a busy machine, with two results of 4 MB, a capture, a sum and an alert.

| Recorder | Steps | 0.5.0: accepted, and a large result's rows | Now |
|---|---|---|---|
| Alive, and slower than the simulation | 200 | 182, 72 | 37, 37 |
| Killed, and back after the run | 60 | 60, 5 | 13, 13 |

A suspended analysis' state leaves out the steps that it skips, where only its rows were missing before. The recorder sends each coordinator a small message after each write, and twice a second.
A recipe with small captures reserves up to 32 MiB for each such analysis.

## What did not work

- Holding the save back until the rows are written was rejected on paper. The simulation restarts from its checkpoint regardless, so a kill would lose the states as well.
- A first prototype stopped committing once unread results filled four fifths of the room. It was dropped, because it stopped the job's small analyses for as long as the recorder was away. Suspension and the rule of an eighth are the answer to that.
- Suspending at once would spare the other analyses every skip. But on a disk that is merely slow, steps would then be `accepted` that a time average never gets. It was rejected on paper.
- Counting the 20 s only from each analysis' own wait cost the others 43 steps, and 35 more when the capture filled up later. So the recorder's silence counts too.
- Withholding steps at the scheduler was rejected on paper: the results of a whole credit window would still need room.
- Having the workers write what they drop was designed, and not built. It needs a stored format with a quota, for results and for shards, and is no help on a full disk.
- The first check of the rows took a job that had already ended for one that had not begun, and announced at once. The tester's case caught that.
