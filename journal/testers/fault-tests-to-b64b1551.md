# Review of the changed fault tests

By the tester `clients`, a model, who wrote none of these changes. It covers `b4ebbfcf` to `b64b1551`, in `tests/checker`, `tests/promises`, `tests/simulated` and `tests/cluster`. Later commits are not reviewed.

I compared each top-level definition of each changed or deleted file with its successor, wherever that has moved, and read every difference. Imports and comments were left out. I ran only the old tests of points 1 and 4, once, on `e4abf3c4`.

## Looser, or gone

1. **Three tests in `cluster/test_succession.py` now pause all stand-ins** while the scheduler is stopped, the contact file removed and a new scheduler started (`9e0b96d7`). That takes the race with a takeover out of the fault.
   - `test_without_its_contact_file_the_cluster_starts_empty_and_a_client_follows_it`: **the old form fails** on the new code.
   - `test_workers_bring_no_jobs_to_an_empty_cluster_at_the_same_address`: **the old form fails** too. Each waited 60 s in vain.
   - `test_workers_that_were_given_an_address_bring_no_jobs_to_an_empty_cluster`: the old form passed.

   The change of behaviour is meant: the journal says that emptying a cluster now takes `tailrace stop`. But the tests do not use that command, and no operator can pause stand-ins. *To restore:* add the unpaused sequence, and assert its new outcome: one scheduler leads, both workers and the client are with it, and the jobs are either all there or all gone. Add one for `tailrace stop`, removal and an empty start.
2. **`promises/hanging.py`: `CARRYING_BYTES` rose from 130 MB to 165 MB** (`2c6a98d7`), so `hanging-carried` gives each worker 35 MB more. It stands for the least limit at which the jobs are accepted, and the changelog says that dicts' lags need more now. I found no measurement of the figure. *To restore:* go back to 130, or have the story take the limit from the refusal, or assert that a few MB less is refused.
3. **`cluster/worker/test_large_results.py`: two tests have a new sampler** (`458b3434`), one of them the test that CI failed on. Limits and workloads are unchanged, and it samples ten times as often. But it is looser in three ways. It takes the lesser of two readings. It drops every sample that took over 1 ms, which is likeliest at a busy peak, and one surviving sample for each worker is enough to pass. And a new executor counts as nothing for up to 0.3 s, though 4413 is about first steps. *To restore:* survey as soon as the set of processes changes, and fail if the gap between kept samples exceeds a bound. I did not measure whether it misses a real peak.
4. **`cluster/bridge/test_redistribute.py::test_a_stream_goes_on`** had legs of (2, 5, 1, 4) steps. Its successor checks more, but has (2, 3, 1, 3, 3), since "in a longer burst, the lowest priority may lack a buffer". *To restore:* put the old test back beside it. It passed unchanged.
5. **Two more stream tests in that file are gone:** `test_the_readers_of_a_stream_meet_again_although_they_rejoin_in_different_legs` and `test_a_stream_ends_with_its_run_while_one_reader_waits_for_another_to_rejoin`. Three new ones cover most of that. None has two redistributions with no step between while one reader waits, or a run that ends in an empty leg with the stream as its only job. *To restore:* put both back, with `await_leg` for `lacks_reader`.
6. **`cluster/test_succession.py::test_an_old_copy_of_a_contact_file_ends_nothing_and_is_replaced`** now keeps the stand-ins paused until the file is mended. Before, they woke with the scheduler. *To restore:* add the old order, accept either leader in the file, and still demand the job and both workers.
7. **`cluster/dashboard/test_dashboard.py::test_a_dashboard_that_follows_the_contact_file_to_a_new_token_refuses_the_old_one`** now kills the old scheduler. Before, it "still answers". A second scheduler now refuses there, so the old form cannot stay. *To restore:* move another living cluster's contact file over the old one, whose scheduler lives on.
8. **`simulated/campaign.py`** now passes over any reason that begins "the value lacks", without checking it. Before, an unexpected reason failed. Values are checked as before. *To restore:* assert that the remark is there just if the model has a gap.
9. **`simulated/recovery/test_half_faults.py::test_a_change_of_workers_waits_for_room_in_the_log_and_results_go_on`** is new since the release, and changed after `f95a7633`. Its full disk became an exceeded quota, with no 3 s of warning. That is harder, but the full disk is no longer run in it. *To restore:* take both as parameters.

## Other expectations, which I find as strict

- `campaign/test_saved_states.py`: the rollback goes further before superseded states are expected to go, and the assertion names the run too.
- `campaign/test_observed_reads.py`: `by_a_library` now expects a fresh state, and one case is added.
- `analyses/test_language.py`: the lag after a failed step keeps its old values for a large array, and a small one is `warmup`, as the changelog says. The test of shared transforms expects 4 pipelines for 3.
- `analyses/test_particle_analyses.py`: the first iteration no longer lacks the species, since that is no longer taken for empty. `bridge/test_adios2.py` passes `initial=0`, for 4619.
- `simulated/jobs/test_recompiling.py`, now in `test_late_recipes.py`: it asserts on spans in place of a private function.

## As strict, or stricter

The simulator's seeds, their scenarios and the order of their draws are unchanged. The tests of deleted files have moved, with their limits: `LAG_LIMIT_BYTES` is still 1 GB, and `SHARED_LIMIT_BYTES` 600 MB. The checker has only new names for variables. There were five skips or expected failures before, and five at `f95a7633`.

Apart from what is said above, these files have only renamings, moves or additions:

- `checker/`: analyst.py, judge.py, logs.py, report.py
- `cluster/analyses/`: test_history.py, test_labels.py, test_language.py, test_particle_analyses.py, test_pod.py, test_sharing.py, test_window_overload.py
- `cluster/bridge/`: test_adios2.py, test_declarations.py, test_exits.py, test_handover.py, test_hosts.py, test_late_statics.py, test_native.py, test_native_blocks.py, test_native_particles.py, test_particles.py, test_redistribute.py, test_several_blocks.py, test_waiting_and_backlogs.py
- `cluster/campaign/`: test_absent_recorder.py, test_added_analysis.py, test_adopting.py, test_batch_jobs.py, test_campaigns.py, test_initial_state.py, test_keep.py, test_observed_reads.py, test_recognition.py, test_saved_states.py, test_starting.py, test_two_priorities.py, test_upgrades.py
- `cluster/cli/`: test_demo.py, test_install.py, test_plan.py, test_replay.py, test_startup.py, test_submit.py
- `cluster/client/`: test_async_results.py, test_captures.py, test_resubmitting.py, test_results.py, test_runs_and_outages.py
- `cluster/dashboard/`: test_dashboard.py, test_dashboard_recording.py
- `cluster/native/`: beam.f90
- `cluster/own_code/`: test_helpers.py, test_large_tables.py
- `cluster/`: playing.py, slurm.py, test_live_run.py, test_succession.py
- `cluster/worker/`: test_executors.py, test_hash_seed.py, test_idle_buffers.py, test_large_results.py, test_leaving.py, test_limits.py, test_ordinary_process.py, test_temporary_values.py, test_without_scheduler.py
- `promises/`: __main__.py, campaign.py, congested.py, hanging.py, kept.py, neighbours.py
- `promises/harness/`: chain.py
- `promises/short/`: test_chain.py, test_damage.py, test_gil_failover.py, test_interface.py, test_saved.py, test_silence.py, test_soak.py, test_tunnel.py
- `simulated/`: __main__.py, campaign.py, crowds.py, folder.py, invariants.py, last_copies.py, maintenance.py, priorities.py, redistribution.py, scenario.py, users.py, world.py
- `simulated/jobs/`: test_campaigns.py, test_crowds.py, test_draining.py, test_jobs.py, test_large_results.py, test_late_recipes.py, test_memory.py, test_neighbours.py, test_priorities.py, test_reacting.py, test_recompiling.py, test_recorders.py, test_redistribution.py
- `simulated/placement/`: test_between_runs.py, test_broadcast.py, test_capacity.py, test_commit_tree.py, test_machines.py
- `simulated/recovery/`: test_blobs.py, test_clean_ends.py, test_closing.py, test_evidence.py, test_maintenance.py, test_seeds.py, test_silence.py, test_takeover.py, test_without_scheduler.py
