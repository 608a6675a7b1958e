# Index of the bugs

This page is generated. [The README](README.md) explains it.

## Open: 36

| Number | Bug | Harm | State |
|---|---|---|---|
| [127](127-dead-ranks-unseen-after-swap.md) | A dead simulation goes unnoticed if its workers are retired | stops | partly fixed |
| [128](128-gil-failover-late.md) | A failover is sometimes four steps late for a solver that holds the GIL | stops | partly fixed |
| [503](503-working-out-a-cut-blocks-the-rank.md) | Working out a cut blocks the rank's thread | stops | partly fixed |
| [507](507-peek-doubles-a-ranks-memory.md) | A peek doubles a rank's memory | stops | partly fixed |
| [521](521-lower-priority-holds-back-higher.md) | A lower priority holds a higher one back in three more ways | promise | partly fixed |
| [705](705-tests-that-fail-now-and-then.md) | Tests that fail by chance | promise | partly fixed |
| [881](881-earlier-exit-handler.md) | An exit handler from before `tailrace_open` finds its bridge closed | promise | partly fixed |
| [982](982-lower-job-benches-workers.md) | A lower job's missing module keeps workers from the higher jobs | promise | partly fixed |
| [2964](2964-missed-turn-delays-a-new-job.md) | A new job can start two steps late beside a solver that holds the GIL | promise | open |
| [3222](3222-a-step-is-accepted-for-nobody.md) | A step is accepted for a new job that then starts after it | promise | partly fixed |
| [3522](3522-close-waits-for-a-paused-rank.md) | After a failover, `close` waits for a paused rank | promise | partly fixed |
| [3525](3525-a-job-after-an-alert-starts-four-steps-late.md) | A job that is submitted after an alert misses the run's first four steps | promise | open |
| [3529](3529-a-firewall-gets-a-living-run-aborted.md) | A firewall that answers with resets gets a living run aborted | stops | open |
| [4129](4129-uneven-redistribution-stops-a-job.md) | Uneven redistribution stops a job | stops | partly fixed |
| [4139](4139-skipped-steps-after-the-last-redistribution-vanish.md) | Skipped steps after the last redistribution vanish | promise | partly fixed |
| [4521](4521-nobody-goes-on-unattended.md) | Nobody goes on unattended | stops | partly fixed |
| [4527](4527-open.md) | A job that crashes each scheduler is never set aside | stops | open |
| [4528](4528-open.md) | With no scheduler, close leaves steps undelivered | stops | open |
| [4531](4531-alert-waits-for-its-old-results.md) | Alert waits for its old results | promise | open |
| [4533](4533-open.md) | A large job that starts costs a higher alert steps | promise | partly fixed |
| [4534](4534-open.md) | A job that starts slowly in a leg skips steps | promise | partly fixed |
| [4613](4613-workers-use-other-settings.md) | Workers use other settings | wrong | open |
| [5301](5301-some-records-grow-with-each-leg.md) | `states.json`, the log's folder and the placement grow with the legs | promise | partly fixed |
| [5526](5526-burst-of-particles-is-skipped.md) | With buffer_bytes set, every burst of particles is skipped on an idle cluster | promise | partly fixed |
| [5528](5528-two-hung-readers-blind-an-alert.md) | A second hung analysis of particles is never suspended, and its equals skip every step | stops | partly fixed |
| [6021](6021-many-small-jobs-delay-an-alert.md) | A hundred small jobs delay an alert | stops | partly fixed |
| [6026](6026-redistributions-grow-slower.md) | Redistributions grow slower with many recorded analyses | promise | partly fixed |
| [6780](6780-a-slow-lower-job-takes-the-room-for-particles.md) | A slow lower job takes a higher one's room for particles | promise | open |
| [7320](7320-a-waiting-put-needs-the-gil-back.md) | A put that waits needs the GIL back from a thread without a core | promise | open |
| [7411](7411-a-sum-of-a-transposed-view-overruns-put.md) | A rank's sum of a transposed view overruns `put` | promise | open |
| [7460](7460-a-deep-foreign-queue-crowds-a-worker-out.md) | Another program's deep queue crowds a worker out | promise | open |
| [7461](7461-a-starved-machine-is-excused-as-it-returns.md) | A starved machine is excused during the repair that its own return begins | stops | open |
| [7480](7480-lower-job-turns-sums-into-elements.md) | A lower job turns a higher one's sums into elements, and costs it steps | promise | open |
| [7481](7481-window-never-fills-on-a-slow-link.md) | A window or a spectrum never fills on a link that is too slow | promise | open |
| [7530](7530-a-later-piece-overtakes-an-earlier-step.md) | A later step's piece overtakes the last piece of an earlier step | slow | open |
| [7531](7531-a-lone-busy-worker-that-keeps-up-loses-its-work.md) | A worker that alone is busy loses its work although it keeps up | slow | open |

## Limits: 12

| Number | Bug | Harm | State |
|---|---|---|---|
| [116](116-accepted-after-cancel.md) | Steps are accepted for a job that has been cancelled | wrong | promise changed |
| [213](213-truncated-pca-after-a-noisy-start.md) | The truncated PCA is short after a noisy start | wrong | a limit, which the manual states |
| [512](512-put-on-a-busy-core.md) | `put` overruns on a core that it shares with many busy processes | promise | a limit, which the manual states |
| [1366](1366-installed-setting-is-ignored.md) | A changed number in an installed package is still ignored | wrong | a limit, which the manual states |
| [1455](1455-tie-sends-a-generator.md) | An unchanged generator goes along with a setting | wrong | a limit, which the manual states |
| [1646](1646-scans-of-one-version-exchange-states.md) | Two scans of one version exchange their states | wrong | no fix possible |
| [2143](2143-sibling-memo-resets-an-older-state.md) | A trial that fills a shared `nonlocal` memo resets an older state | lost | no fix possible |
| [5233](5233-converted-file-loses-its-valid-range.md) | Missing values are data after `astype` or `where` on a file's dataset | wrong | a limit that the manual states |
| [5501](5501-later-file-loses-its-valid-range.md) | Missing values are data in a crop of several files, or in a group | wrong | a limit that the manual states |
| [5624](5624-transposed-file-loses-its-valid-range.md) | Missing values are data once a file that was opened with Dask is transposed | wrong | a limit that the manual states |
| [6321](6321-simulations-inherit-one-launch.md) | Simulations that inherit one launcher's id are spliced | wrong | no fix possible |
| [7540](7540-paused-workers-are-given-up-for-a-new-cluster.md) | Paused workers' states are given up for a new cluster | loss | a limit |

## Fixed: 1213

| Number | Bug | Harm | State |
|---|---|---|---|
| [101](101-returned-worker-drops-last-copy.md) | A returned worker drops the last copy | lost | fixed |
| [102](102-draining-steps-lose-second-copy.md) | A draining job's steps lose their second copy | lost | fixed |
| [103](103-next-run-loses-hung-steps.md) | A waiting simulation costs a hung analysis its steps | lost | fixed |
| [104](104-unequal-memory-one-machine.md) | Unequal memory keeps both copies on one machine | lost | fixed |
| [105](105-benched-machine.md) | A machine stays benched long after its cut has healed | lost | fixed |
| [106](106-healthy-with-one-copy.md) | The status is healthy while data has one copy | lost | fixed |
| [107](107-sigterm-cut-short.md) | SIGTERM's handover is cut off after 30 s | lost | fixed |
| [108](108-sigterm-without-scheduler.md) | Without a scheduler, SIGTERM hands nothing over | lost | fixed |
| [109](109-sigterm-between-runs.md) | Between runs, SIGTERM does not wait for a paused taker | lost | fixed |
| [110](110-slow-clock-scheduler.md) | A scheduler with a slow clock shares its predecessor's epochs | lost | fixed |
| [111](111-frozen-machine-erases-campaign.md) | A frozen machine's replacement wipes the healthy workers | lost | fixed |
| [112](112-refusals-from-a-firewall.md) | A firewall's refusals make living workers pass for dead | lost | fixed |
| [113](113-undialled-ranks-taken-for-moved.md) | Ranks that have yet to dial are taken to have moved on | lost | fixed |
| [114](114-suspended-analysis-loses-steps.md) | A suspended analysis loses steps with no fault | lost | fixed |
| [115](115-accepted-step-skipped.md) | After two takeovers, an accepted step is published as skipped | lost | fixed |
| [117](117-old-worker-erases-new-recipe.md) | An old worker erases a new cluster's recipe | lost | fixed |
| [118](118-recompiled-recipe-keeps-its-id.md) | A recipe that is compiled again mixes two programs | wrong | fixed |
| [119](119-two-simulations-in-one-run.md) | Two simulations are spliced into one run | wrong | fixed |
| [120](120-workers-stay-with-replaced-scheduler.md) | Workers stay with a scheduler that has been replaced | stops | fixed |
| [121](121-replaced-scheduler-never-stands-down.md) | A replaced scheduler keeps idle clients and waiting ranks | stops | fixed |
| [122](122-healed-fault-blocks-next-run.md) | A healed fault makes a second one block the next run | stops | fixed |
| [123](123-cut-scheduler-aborts-run.md) | A cut of the scheduler's machine aborts a living run | stops | fixed |
| [124](124-silent-bulk-link.md) | A silent bulk link stops all results | stops | fixed |
| [125](125-silent-scheduler-link-blocks-submit.md) | A silent link to one worker blocks every submit | stops | fixed |
| [126](126-dead-run-offered-in-takeover.md) | A dead run's arrays are given out during a takeover | stops | fixed |
| [129](129-healthy-workers-evicted.md) | Healthy workers are evicted, and results stop for long | stops | fixed |
| [130](130-receipts-pending-for-good.md) | Receipts stay pending though their steps are published | promise | fixed |
| [131](131-removed-contact-file-keeps-jobs.md) | Removing the contact file does not empty the cluster | promise | fixed |
| [132](132-blip-makes-new-worker-exit.md) | A short cut makes a new worker exit | promise | fixed |
| [133](133-admitted-steps-wait-for-scheduler.md) | Without the scheduler, only one admitted step is analysed | promise | fixed |
| [134](134-failover-traffic-grows.md) | After a long absence, the scheduler hears from every rank | promise | fixed |
| [201](201-pca-error-depends-on-the-processor.md) | A PCA's `error` is too low, and depends on the processor | wrong | fixed |
| [202](202-sketch-scrambles-weights.md) | A sketch gives weights to the wrong cells | wrong | fixed |
| [203](203-weighted-pca-loses-small-features.md) | A weighted PCA loses small float32 features | wrong | fixed |
| [204](204-derivative-of-a-scan-after-a-failed-step.md) | The derivative of a scan is twice too large after a failed step | wrong | fixed |
| [205](205-derivative-of-a-work-array.md) | The derivative of a function that returns a work array is 0 | wrong | fixed |
| [206](206-lag-of-noise-is-drawn-again.md) | A lag of noise is drawn again | wrong | fixed |
| [207](207-peek-mixes-two-lags.md) | A peek mixes its own lag with the job's state | wrong | fixed |
| [208](208-maximum-of-a-tiny-product.md) | The maximum of a tiny product is 0 | wrong | fixed |
| [209](209-feeding-arithmetic-stays-float32.md) | The arithmetic that feeds a mean stays float32 | wrong | fixed |
| [210](210-sketch-modes-of-a-decayed-field.md) | A sketch's modes vanish once the field has decayed | wrong | fixed |
| [211](211-pod-dies-of-cells-without-weight.md) | Huge values under a weight of 0 end a POD | wrong | fixed |
| [212](212-sketch-error-too-low.md) | A sketch is off with an `error` of 1e-6, and its new points are far off | wrong | fixed |
| [214](214-apply-binds-variables-late.md) | `apply` in a loop uses the last threshold | wrong | fixed |
| [215](215-map-blocks-binds-options-late.md) | `map_blocks` sees later changes to a container | wrong | fixed |
| [216](216-alert-index-after-a-roll.md) | After a roll and an integer index, an alert names the wrong cell | wrong | fixed |
| [217](217-sel-slice-ends-are-rounded.md) | The ends of a `sel` slice are rounded to float32 | wrong | fixed |
| [218](218-differs-from-numpy.md) | Four values differ from NumPy's or from the true ones | wrong | fixed |
| [219](219-unnoticed-mistakes.md) | Mistakes pass as `ok` | wrong | fixed |
| [220](220-clock-goes-back.md) | A clock that goes back disturbs other states | wrong | fixed |
| [221](221-windows-never-meet-after-a-skip.md) | Two hopping windows never meet again after a skip | stops | fixed |
| [222](222-broadcast-to-fails-every-step.md) | `np.broadcast_to` followed by arithmetic fails every step | stops | fixed |
| [223](223-bits-depend-on-other-jobs.md) | A sum's last bits depend on what other analyses read | promise | fixed |
| [301](301-worker-group-dies-of-the-warning.md) | Slurm's warning kills every worker | lost | fixed |
| [302](302-replace-ends-recording.md) | A replacement ends the recording | lost | fixed |
| [303](303-forgotten-first-step-thins-true-states.md) | A forgotten first step thins out the true states | lost | fixed |
| [304](304-one-value-stops-recorder.md) | One odd value stops the recorder | lost | fixed |
| [305](305-hung-analysis-stops-recording.md) | A hung analysis stops the recording of later runs | lost | fixed |
| [306](306-edit-drops-a-step-from-a-state.md) | An edit that keeps a state drops its lags | lost | fixed |
| [307](307-large-lags-lost-at-a-restart.md) | A restart drops a step from a state whose lags are large | lost | fixed |
| [308](308-hung-recipe-leaves-steps-out.md) | An analysis that hangs before its checkpoint leaves steps out | lost | fixed |
| [309](309-other-campaigns-state.md) | A directory goes on from another campaign's state | wrong | fixed |
| [310](310-abandoned-run-comes-back.md) | One kill brings an abandoned run back | wrong | fixed |
| [311](311-refused-rollback-forgotten.md) | A rollback whose recipe is refused is forgotten | wrong | fixed |
| [312](312-forgotten-first-step-without-state.md) | Without a state, a mistaken run's rows stay | wrong | fixed |
| [313](313-restart-follows-mistaken-run.md) | A restart follows the mistaken run | wrong | fixed |
| [314](314-mistaken-run-erases-state.md) | A mistaken run's checkpoint erases a true state in memory | lost | fixed |
| [315](315-helper-edit-ignored.md) | A rerun of `submit --keep` ignores an edited helper | wrong | fixed |
| [316](316-helper-edit-mixes-at-failover.md) | A helper that is edited during a run enters the state | wrong | fixed |
| [317](317-environment-through-a-helper.md) | An environment variable that a small function reads is missed | wrong | fixed |
| [318](318-definitions-mixed.md) | States are mixed after a change to a file, an installed helper or the blocks | wrong | fixed |
| [319](319-state-loses-its-array-class.md) | A subclass of `ndarray` comes back as a plain array | wrong | fixed |
| [320](320-values-recorded-wrongly.md) | Recordings change values | wrong | fixed |
| [321](321-fields-overwrite-each-other.md) | Keys overwrite each other in tables and recordings | lost | fixed |
| [322](322-keep-with-tilde.md) | States under a path with a tilde are never resumed | lost | fixed |
| [323](323-backup-redirects-resume.md) | A backup makes the cluster forget the kept directory | lost | fixed |
| [324](324-backup-not-on-disk.md) | Copied states are not synced | lost | fixed |
| [325](325-recording-after-power-loss.md) | A recording does not survive a loss of power | lost | fixed |
| [326](326-results-never-recorded.md) | Results of accepted steps never reach the recording | lost | fixed |
| [327](327-capture-dropped-on-full-disk.md) | A capture is given up after a minute of a full disk | lost | fixed |
| [328](328-other-jobs-evict-a-recipes-runs.md) | Other jobs push out a living recipe's earlier runs | lost | fixed |
| [329](329-state-lost-after-an-upgrade.md) | An upgrade of NumPy or Python starts states afresh | lost | fixed |
| [330](330-dataclass-on-python-314.md) | From Python 3.14 on, a dataclass resets a state on every cluster | lost | fixed |
| [331](331-sliced-state-of-format-1.md) | A sliced state of 0.4.0 starts afresh on other ranks | lost | fixed |
| [332](332-sliced-state-reset-by-a-threshold.md) | A threshold resets a sliced state once the ranks have changed | lost | fixed |
| [333](333-old-checkpoint-after-256-runs.md) | After 256 runs, older checkpoints no longer serve | lost | fixed |
| [334](334-missing-folder-stops-saves.md) | One missing folder stops every save | stops | fixed |
| [335](335-recorder-hangs-on-read-only-disk.md) | The recorder hangs after a read-only disk | stops | fixed |
| [336](336-recorder-killed-while-submitting.md) | A recorder that is killed as it submits cannot be run again | stops | fixed |
| [337](337-refusal-ends-until-cancelled.md) | A refused run ends `--until cancelled` | stops | fixed |
| [338](338-moved-while-recording.md) | A directory that is renamed is made anew, unreadable | stops | fixed |
| [339](339-slurm-twins-both-give-way.md) | Two batch jobs that start together both give way | stops | fixed |
| [340](340-late-recipe-leaves-no-rows.md) | Steps before a late recorder have no row | promise | fixed |
| [341](341-neighbours-not-sent.md) | Some modules of the recipe's folder are not sent | promise | fixed |
| [342](342-units-with-since.md) | Units with "since" keep xarray from opening a store | promise | fixed |
| [343](343-format-1-since.md) | A state of format 1 claims steps that its analysis left out | promise | fixed |
| [401](401-imports-from-the-current-folder.md) | Workers run files from their current folder | hole | fixed |
| [402](402-proof-names-no-peer.md) | A proof of the token is good at any process | hole | fixed |
| [403](403-dashboard-keeps-revoked-token.md) | A dashboard keeps a token that was replaced | hole | fixed |
| [404](404-recipe-kills-every-scheduler.md) | One recipe kills every scheduler | stops | fixed |
| [405](405-stopped-jobs-fill-workers.md) | The programs of stopped jobs fill the workers | lost | fixed |
| [406](406-results-outside-the-plan.md) | Results on their way are outside the plan | stops | fixed |
| [407](407-static-arrays-unplanned.md) | Each job's copy of a static array is outside the plan | stops | fixed |
| [408](408-machine-loss-overfills.md) | The loss of a machine overfills the other workers | stops | fixed |
| [409](409-nan-time-hangs-readers.md) | A NaN time hangs every reader of a large result | stops | fixed |
| [410](410-long-reasons-bar-results.md) | Long error messages make all results unreadable | stops | fixed |
| [411](411-removed-folder-stops-executors.md) | A worker starts no process once a folder is removed | stops | fixed |
| [412](412-children-ignore-sigterm.md) | An analysis' children ignore SIGTERM | stops | fixed |
| [413](413-forked-child-answers-for-executor.md) | A forked child goes on as a second executor | stops | fixed |
| [414](414-leak-fails-every-later-step.md) | A leak fails every later step | stops | fixed |
| [415](415-executor-keeps-first-limit.md) | An executor keeps its first memory limit | stops | fixed |
| [416](416-large-stack-limit.md) | A large `ulimit -s` gets every job refused | stops | fixed |
| [417](417-oserror-drops-actions.md) | An `OSError` drops the rest of a store's actions | stops | fixed |
| [418](418-msgspec-019.md) | Older results cannot be read with msgspec 0.19 | stops | fixed |
| [419](419-another-dask.md) | A job from another Dask is refused with an internal error | stops | fixed |
| [420](420-children-escape.md) | An analysis' children escape the limit, and outlive their job | promise | fixed |
| [421](421-deadline-not-the-steps.md) | `deadline` counts one stretch of work, and not the step | promise | fixed |
| [422](422-local-cluster-outlives-owner.md) | A `LocalCluster` outlives a process that has forked | promise | fixed |
| [501](501-many-boxes-stall-put.md) | Many boxes stall `put` | stops | fixed |
| [502](502-jobs-cut-each-other-up.md) | Jobs that are cheap alone cut each other into thousands of boxes | stops | fixed |
| [504](504-hung-low-job-stops-top-alert.md) | A hung job of a lower priority stops the top alert | stops | fixed |
| [505](505-lower-job-kills-higher-executor.md) | A lower job's memory gets a higher job's executor killed | lost | fixed |
| [506](506-close-waits-for-a-halted-cluster.md) | `close` holds the simulation for 600 s while nothing can move | stops | fixed |
| [508](508-static-copy-for-each-job.md) | A rank keeps a copy of its static arrays for each job | stops | fixed |
| [509](509-long-list-overruns-put.md) | A long list overruns `put` | promise | fixed |
| [510](510-transposed-view-overruns-put.md) | A transposed view overruns `put` | promise | fixed |
| [511](511-put-after-a-fork.md) | `put` is slow after a `fork` | promise | fixed |
| [513](513-close-in-a-signal-handler.md) | `close` in a signal handler deadlocks | stops | fixed |
| [514](514-closed-standard-streams.md) | A rank without standard streams is aborted | stops | fixed |
| [515](515-hung-job-blocks-the-next-run.md) | A hung or slow job holds the next run back | stops | fixed |
| [516](516-peek-blocks-the-next-run.md) | A peek at a hung job blocks the next run | stops | fixed |
| [517](517-hung-analyses-starve-a-healthy-one.md) | Several hung analyses starve a healthy one | stops | fixed between jobs |
| [518](518-long-window-backlog-starves-alert.md) | A hung job with a long window slows a higher priority | promise | fixed |
| [519](519-failover-lifts-a-suspension.md) | A failover lifts a suspension | promise | fixed |
| [520](520-lower-job-shrinks-window.md) | A lower job shrinks the top job's window | promise | fixed |
| [522](522-nbytes-understates.md) | `nbytes` understates what is sent | promise | fixed |
| [601](601-steering-goes-back.md) | A replaced job's backlog overwrites newer steering values | wrong | fixed |
| [602](602-aborted-is-empty.md) | `job.aborted` is empty after an aborted run | wrong | fixed |
| [603](603-green-banner-during-replace.md) | The banner is green while a job that is being replaced fires | wrong | fixed |
| [604](604-metrics-of-the-replaced-job.md) | The metrics keep the values of a replaced job | wrong | fixed |
| [605](605-set-up-counts-as-a-step.md) | A run's set-up counts as its usual step time | wrong | fixed |
| [606](606-ring-on-the-wrong-cell.md) | An alert's ring is on the wrong cell | wrong | fixed |
| [607](607-local-place-shown-as-global.md) | A place within a slice is shown as if it were global | wrong | fixed |
| [608](608-wrong-capture-saved.md) | The line to copy saves another capture | wrong | fixed |
| [609](609-live-page-keeps-superseded-steps.md) | The live page keeps steps that a restart has superseded | wrong | fixed |
| [610](610-live-page-keeps-the-mistaken-run.md) | After a forgotten `first_step`, the live page keeps the mistaken run | wrong | fixed |
| [611](611-thinned-csv.md) | A saved CSV passes thinned extremes off as the data | wrong | fixed |
| [612](612-counts-without-workers.md) | The counts fall to zero while no worker answers | wrong | fixed |
| [613](613-recording-mixes-forms.md) | The page of a recording mixes units, slices and shapes | wrong | fixed |
| [614](614-table-rounds-integers.md) | `to_xarray` rounds large integers | wrong | fixed |
| [615](615-watch-ends-at-replace.md) | `watch` ends silently when its job is replaced | stops | fixed |
| [616](616-table-so-far-waits.md) | A table of the results so far waits for an earlier run | stops | fixed |
| [617](617-capture-ignores-timeout.md) | A capture's `read` and `save` ignore their timeout | stops | fixed |
| [618](618-failed-put-discards-staged.md) | A failed `tailrace_put` discards the staged arrays | promise | fixed |
| [619](619-infinite-timeout.md) | An infinite timeout raises `OverflowError` | promise | fixed |
| [620](620-numpy-string-as-name.md) | A NumPy string as a name raises the encoder's error | promise | fixed |
| [701](701-judge-allows-a-long-put.md) | The judge allows `put` 0.45 s | promise | fixed |
| [702](702-no-rule-for-promise-6.md) | The judge has no rule for promise 6 | promise | fixed |
| [703](703-judge-stops-looking.md) | The judge stops looking after a loss or missed results | promise | fixed |
| [704](704-simulator-excuses.md) | The simulator excuses too much, and draws too little | promise | fixed |
| [706](706-documents-disagree.md) | The documents disagree, and promise less than the design | promise | fixed |
| [806](806-timeouts-ignored-without-scheduler.md) | `array`, `peek` and a recipe's `results` ignore their timeout without the scheduler | promise | fixed |
| [807](807-capture-leaves-out-warmup-steps.md) | A capture leaves out the steps on which its condition is `warmup` | wrong | fixed |
| [808](808-table-mislabels-earlier-runs.md) | A recipe's `to_xarray` gives earlier runs the latest run's labels | wrong | fixed |
| [809](809-negative-start-within-one-run.md) | A recipe's negative `start` counts back within the latest run alone | promise | fixed |
| [810](810-staged-buffer-is-not-copied.md) | `tailrace_stage` does not copy a lent buffer | wrong | fixed |
| [811](811-field-of-an-alert-pairs-by-position.md) | Beside a field of an alert, named axes pair by position | wrong | fixed |
| [812](812-loading-rewinds-the-analysts-class.md) | `evaluate`, or reading a result, rewinds the analyst's own class | wrong | fixed |
| [813](813-changed-module-setting-is-ignored.md) | A variable that was set in the analyst's own module is ignored | wrong | fixed |
| [814](814-library-partials-bind-late.md) | An array inside a NumPy-only callable is read at `submit` | wrong | fixed |
| [820](820-degraded-for-a-dead-machine.md) | The status stays `degraded` for a machine that is known to be dead | promise | fixed |
| [830](830-drained-worker-unheard.md) | The cluster waits for the silent standby of a worker that has handed over | stops | fixed |
| [831](831-stale-reason-after-a-suspension.md) | A skip names an analysis that has just been suspended | promise | fixed |
| [840](840-epochs-hide-a-dead-rank.md) | Epochs in quick succession hide a dead rank | stops | fixed |
| [850](850-draining-steps-crowd-few-workers.md) | A draining job's steps crowd onto a few workers | stops | fixed |
| [851](851-new-job-costs-an-alert-a-step.md) | A new job with large pieces can cost an alert one step | promise | fixed |
| [852](852-promised-steps-outlast-the-run.md) | Steps that never come take the room of a second copy at `close` | promise | fixed |
| [860](860-rollback-with-unloadable-recipe.md) | A rollback is forgotten if the recipe's file does not load | wrong | fixed |
| [861](861-zarr-bypasses-the-fence.md) | Zarr's synchronous writes bypass the recorder's fence | promise | fixed |
| [862](862-state-claims-steps-past-its-run.md) | A state claims steps past its run's end | wrong | fixed |
| [870](870-lag-of-another-array-after-an-edit.md) | After an edit, a lag holds another array's value | wrong | fixed |
| [871](871-scan-beside-a-sparse-array.md) | A scan that meets an `every=N` array sums only every Nth step | wrong | fixed |
| [872](872-coordinates-pair-by-position.md) | Coordinates pair by position with a flipped array, or with each other | wrong | fixed |
| [873](873-numpy-calls-inside-map.md) | Some NumPy calls inside `map` give other numbers than NumPy's | wrong | fixed |
| [874](874-derivative-after-a-stray-time.md) | After a stray time, a derivative takes its slope against that time | wrong | fixed |
| [880](880-error-in-the-ranks-thread.md) | An error in the rank's thread hangs `close` | stops | fixed |
| [882](882-static-piece-not-offered-again.md) | A job's static piece is not offered in a new epoch | stops | fixed |
| [890](890-name-means-the-replaced-job.md) | A name means the replaced job if that ends last | wrong | fixed |
| [901](901-unfit-joiners-fail-steps.md) | Two joiners without a module fail a job's accepted steps | lost | fixed |
| [902](902-refused-replacement-ends-the-recipe.md) | A refused replacement ends the recipe | lost | fixed |
| [903](903-ghost-rank-blocks-next-simulation.md) | A waiting rank that has lost power blocks later simulations | stops | fixed |
| [904](904-slow-step-never-ends-in-a-lasting-cut.md) | A slow step never ends while a cut lasts | stops | fixed |
| [905](905-sigterm-beside-unfit-workers.md) | SIGTERM beside workers that cannot load one job hands nothing over | lost | fixed |
| [906](906-cut-off-machine-publishes-alone.md) | A machine that is cut off publishes and confirms alone | wrong | fixed |
| [907](907-lasting-cut-benches-the-only-holder.md) | A lasting cut benches the worker with the only copies | stops | fixed |
| [908](908-stalled-log-stops-cluster.md) | A stalled log stops the cluster | stops | fixed |
| [931](931-enum-in-a-resumed-state.md) | A resumed state's objects belong to a second copy of their class | wrong | fixed |
| [932](932-object-state-keeps-old-methods.md) | With `version=`, an object state keeps its old methods | wrong | fixed |
| [933](933-back-on-standing-cluster.md) | A standing cluster brings an abandoned run back | wrong | fixed |
| [934](934-refused-replace-stops-saves.md) | After a refused replacement no state is saved | lost | fixed |
| [935](935-submit-replaces-unasked.md) | `submit` replaces a job unasked | lost | fixed |
| [936](936-other-store-in-directory.md) | Any Zarr store in the directory is taken for the recording's | lost | fixed |
| [937](937-slow-analysis-skips-saves.md) | A slow analysis' checkpoints are not saved | lost | fixed |
| [938](938-new-token-strands-ranks.md) | After `chmod 640`, a restart strands the ranks | stops | fixed |
| [939](939-client-ignores-fresh-cluster.md) | A client ignores a fresh cluster whose clock is behind | wrong | fixed |
| [940](940-folder-fsync-refused.md) | No state is saved where a folder cannot be synced | stops | fixed |
| [941](941-large-recipe-overfills-workers.md) | A recipe with a large constant overfills every worker | stops | fixed |
| [942](942-steering-fills-the-log.md) | An analysis that steers an array fills the scheduler's log | promise | fixed |
| [943](943-watch-after-refused-run.md) | `watch` ends with an old refusal | stops | fixed |
| [944](944-on-alert-runs-for-history.md) | `--on-alert` runs for old alerts | wrong | fixed |
| [945](945-two-schedulers-race.md) | Two schedulers race for one contact file | stops | fixed |
| [946](946-refused-before-workers-have-joined.md) | A recipe is refused for good before all workers have joined | lost | fixed |
| [947](947-kdtree-resets-a-state.md) | A `KDTree` resets a state in every batch job | lost | fixed |
| [948](948-new-version-takes-living-file.md) | A scheduler takes the file of a living one of another version | stops | fixed |
| [949](949-unloadable-value-stops-recorder.md) | A value that cannot be unpickled stops the recorder | lost | fixed |
| [950](950-recorder-exits-before-next-run.md) | The recorder exits before the next run | lost | fixed |
| [951](951-table-values-lose-their-labels.md) | pandas and xarray values lose their labels | wrong | fixed |
| [952](952-until-closed-ends-with-the-slice.md) | `--until closed` ends with the last analysed step | promise | fixed |
| [970](970-multiprocessing-child-exits-with-1.md) | A `multiprocessing` child of an analysis exits with status 1 | promise | fixed |
| [971](971-results-pile-up-without-scheduler.md) | Results pile up while the scheduler is away | promise | fixed |
| [980](980-unfit-worker-never-tried-again.md) | A worker that lacked a module is never tried again | promise | fixed |
| [981](981-unfit-worker-unheard.md) | The scheduler misses that a worker cannot load a job | stops | fixed |
| [1001](1001-edit-beside-a-window-erases-the-state.md) | An edit erases a state that stands beside a window | lost | fixed |
| [1002](1002-upgrade-loses-a-state-behind-a-twin.md) | The upgrade erases a state behind a window or lag of a product | lost | fixed |
| [1003](1003-upgrade-loses-a-widened-state.md) | The upgrade erases states that follow the maximum of a quotient | lost | fixed |
| [1004](1004-script-class-is-split.md) | Two functions get different copies of one class | wrong | fixed |
| [1005](1005-module-with-a-table-is-refused.md) | A module that fills a table is refused for a changed setting | stops | fixed |
| [1006](1006-copied-coordinates-pair-by-position.md) | A copy or a mask of the coordinates meets a flipped array by position | wrong | fixed |
| [1007](1007-jobs-need-several-times-the-memory.md) | Jobs need several times the memory that they did | stops | fixed |
| [1008](1008-time-average-of-a-product.md) | The time average of a float32 product is NaN or 0 | wrong | fixed |
| [1009](1009-slices-of-noise-are-drawn-apart.md) | Two slices of elementwise noise are drawn apart | wrong | fixed |
| [1010](1010-windows-never-meet-after-an-edit.md) | Two hopping windows never meet again after an edit | stops | fixed |
| [1021](1021-first-step-one-too-low.md) | A `first_step` that is one too low costs the state | lost | fixed |
| [1022](1022-comment-resets-a-state.md) | A comment resets a state whose function loads a file beside `__file__` | lost | fixed |
| [1023](1023-unread-file-resets-a-state.md) | A file that is never opened resets a state | lost | fixed |
| [1024](1024-package-data-not-found.md) | `importlib.resources` fails in the analyst's own package | stops | fixed |
| [1025](1025-blanks-fail-a-scan.md) | The blanks of a partial state fail a scan that checks for NaN | lost | fixed |
| [1026](1026-threshold-resets-an-upgraded-state.md) | A new threshold at the upgrade resets a float32 state | lost | fixed |
| [1027](1027-installed-helper-imported-late.md) | An edited installed helper is missed if a function imports it in its body | wrong | fixed |
| [1028](1028-mistake-with-a-successor.md) | A mistaken run wins once another has followed it | wrong | fixed |
| [1029](1029-subfolder-module-refused.md) | A helper in a plain subfolder is refused if it holds a lock | stops | fixed |
| [1030](1030-killed-mistake-is-final.md) | A wrong `first_step` that is killed before any checkpoint loses the state | lost | fixed |
| [1031](1031-flags-negate-wrongly.md) | `~fired` of a recording gives -1 and -2 | wrong | fixed |
| [1032](1032-same-inputs-reset-a-state.md) | A state starts afresh though nothing that it reads has changed | lost | fixed |
| [1041](1041-small-machine-stops-a-capture.md) | A small machine that joins stops a job with a capture | stops | fixed |
| [1042](1042-recalled-steps-not-offered-again.md) | A new job skips the steps that were recalled from a cancelled one | hole | fixed |
| [1043](1043-lost-machine-keeps-workers-from-stopping.md) | A lost machine keeps the other workers from stopping | stops | fixed |
| [1044](1044-copies-stay-together.md) | Both copies stay on one machine after the job that needed it has gone | lost | fixed |
| [1045](1045-sigterm-while-the-scheduler-restarts.md) | Retired workers do not wait for the next scheduler | lost | fixed |
| [1050](1050-small-machine-gets-waiting-states.md) | A small machine is sent states that it has no room for | promise | fixed |
| [1051](1051-skip-blames-a-lower-priority.md) | A skipped step's reason may name a job of a lower priority | promise | fixed |
| [1061](1061-probes-freeze-the-scheduler.md) | Probes freeze the scheduler at each plan | stops | fixed |
| [1062](1062-static-pieces-wait-for-the-gil.md) | Static pieces leave one a step if the solver holds the GIL | stops | fixed |
| [1063](1063-handler-puts-and-closes.md) | A signal handler that puts and then closes holds the rank | stops | fixed |
| [1064](1064-first-put-after-a-fork.md) | After a fork, the first put overruns on static arrays | promise | fixed |
| [1065](1065-small-loan-shares-the-piece.md) | One small loan makes `put` slow after a fork | promise | fixed |
| [1066](1066-metric-says-quiet-after-a-replace.md) | After a replace, the metrics say that a blind alert is quiet | wrong | fixed |
| [1067](1067-band-slows-transposed-views.md) | The band makes most transposed views slower | promise | fixed |
| [1068](1068-stack-of-fortran-arrays.md) | A stack of Fortran-ordered arrays overruns `put` | promise | fixed |
| [1081](1081-old-worker-erases-living-cluster.md) | A worker of an ended cluster erases a living one | lost | fixed |
| [1082](1082-removed-file-keeps-jobs-on-fixed-port.md) | With a fixed port and token, a removed contact file keeps the jobs | promise | fixed |
| [1083](1083-cut-off-half-publishes.md) | Half of the machines publish and confirm while they are cut off | wrong | fixed |
| [1084](1084-second-node-ends-loopback-cluster.md) | A scheduler on another node ends a cluster on loopback | stops | fixed |
| [1085](1085-old-contact-file-wipes-workers.md) | An old copy of the contact file wipes a living cluster | lost | fixed |
| [1086](1086-first-steps-lost-on-fixed-port.md) | A new cluster on the same port loses its first steps | lost | fixed |
| [1087](1087-older-scheduler-wipes-workers.md) | A scheduler of 0.5.0 makes newer workers erase their stores | lost | fixed |
| [1088](1088-lost-node-with-a-rank-stops-results.md) | Results wait after one of two nodes is lost with a rank | stops | fixed |
| [1101](1101-crash-fails-large-results.md) | After a crash, every step with a large result fails | lost | fixed |
| [1102](1102-small-joiner-stops-large-results.md) | A small worker joins, and every job stops | stops | fixed |
| [1103](1103-static-arrays-overfill-beside-draining-jobs.md) | Static arrays overfill the workers beside the jobs of earlier runs | promise | fixed |
| [1104](1104-deadline-counts-a-tick-for-each-stage.md) | A deadline fails steps that are well within it | lost | fixed |
| [1105](1105-child-mapping-a-file.md) | A file that a child maps counts as its memory | lost | fixed |
| [1106](1106-large-stack-frame-crashes.md) | Compiled code with a large automatic array crashes | lost | fixed |
| [1107](1107-large-results-skip.md) | A result of over 4 MiB caps a job at 20 steps a second | stops | fixed |
| [1108](1108-memory-error-makes-others-skip.md) | A job that always raises `MemoryError` makes its equals skip | stops | fixed |
| [1109](1109-joiner-on-second-machine-causes-skips.md) | A worker joins from a second machine, and a running job skips | stops | fixed |
| [1121](1121-pca-input-cut-to-float32.md) | A PCA's float64 input is cut to float32 | wrong | fixed |
| [1122](1122-upgrade-still-erases-pca-states.md) | The upgrade still erases PCA states | lost | fixed |
| [1123](1123-unchanged-class-is-split.md) | A class that the script never edits is still split in two | wrong | fixed |
| [1124](1124-clipped-maximum-exceeds-its-cap.md) | The maximum of a clipped quotient exceeds its own cap | wrong | fixed |
| [1125](1125-noise-sends-the-whole-block.md) | One probe of elementwise noise sends the whole block | promise | fixed |
| [1126](1126-nested-memo-is-refused.md) | A module with a nested memo is refused for a changed setting | stops | fixed |
| [1127](1127-upgrade-drops-steps-behind-a-lagged-maximum.md) | The upgrade drops steps behind the lag of a quotient's maximum | lost | fixed |
| [1128](1128-subfolder-helper-forgets-its-settings.md) | A helper in a plain subfolder loses what the recipe has set in it | wrong | fixed |
| [1129](1129-ini-file-mixes-definitions.md) | An edited file that `ConfigParser.read` reads does not reset a state | wrong | fixed |
| [1130](1130-traced-class-refuses-a-recipe.md) | A recipe is refused for a class that it uses only while it is traced | stops | fixed |
| [1131](1131-global-in-a-local-class.md) | A global variable that only the body of a local class uses is not sent | stops | fixed |
| [1132](1132-impossible-result-size.md) | A job that declares an impossible result size ends the scheduler | stops | fixed |
| [1133](1133-seeds-drop-a-committed-state.md) | Two seeds report that the last copy of a committed state is dropped | promise | fixed |
| [1134](1134-checker-reads-half-a-line.md) | The checker reads the second half of a line as a whole one | promise | fixed |
| [1141](1141-moved-link-overwrites-another-clusters-file.md) | A scheduler overwrites another cluster's contact file through a link | lost | fixed |
| [1142](1142-replaced-scheduler-wakes-during-a-restart.md) | A replaced scheduler wakes during a restart, and empties the new cluster | lost | fixed |
| [1143](1143-paused-worker-brings-old-jobs-back.md) | A paused worker brings the old jobs to an empty cluster | promise | fixed |
| [1144](1144-workers-with-an-address-keep-their-jobs.md) | Workers that were given `tcp://` keep their jobs when the file is removed | promise | fixed |
| [1161](1161-large-results-leave-one-copy.md) | A job with large results leaves every job one copy | lost | fixed |
| [1162](1162-late-jobs-wait-for-static-arrays.md) | Jobs that begin late skip steps while their static arrays are sent | promise | fixed |
| [1181](1181-dotted-import-is-refused.md) | A helper that is reached through its plain folder is not found | stops | fixed |
| [1182](1182-upgrade-loses-a-state-behind-a-memo.md) | An upgrade resets a state whose helper has a filled memo | lost | fixed |
| [1183](1183-helper-with-a-table-is-refused.md) | A recipe is refused for a helper's table that it never uses | stops | fixed |
| [1184](1184-setting-inside-analyses-is-ignored.md) | A helper's function misses a variable that `analyses` sets | wrong | fixed |
| [1185](1185-edited-file-revives-an-old-state.md) | An edited file sends a campaign back to a state of 0.5.0 | wrong | fixed |
| [1201](1201-unserved-run-hides-a-hang.md) | A run without a job hides a hang from the next | lost | fixed |
| [1202](1202-short-pauses-bench-a-machine.md) | Three short pauses bench a machine for long | lost | fixed |
| [1203](1203-copies-stay-together-between-runs.md) | Both copies stay on one machine between runs | lost | fixed |
| [1204](1204-stale-vote-loses-a-step.md) | A cancel makes another job lose accepted steps | lost | fixed |
| [1205](1205-hung-analysis-benches-a-machine.md) | Beside a hung analysis, short pauses still bench a machine | lost | fixed |
| [1221](1221-evaluate-leaves-warmup-out-of-a-capture.md) | `evaluate` leaves steps out of a capture | wrong | fixed |
| [1222](1222-alert-index-after-a-roll-and-a-function.md) | An alert names the wrong cell where a rolled array meets a function of itself | wrong | fixed |
| [1223](1223-profile-of-coordinates-on-the-last-axis.md) | A profile of the coordinates lands on the last axis | wrong | fixed |
| [1224](1224-field-of-an-alert-drops-coordinates.md) | Maths with a field of an alert drops the coordinates | wrong | fixed |
| [1225](1225-evaluate-truncates-packed-variables.md) | `evaluate` truncates a packed netCDF variable | wrong | fixed |
| [1226](1226-initial-runs-on-every-step.md) | A scan's initial function runs on every step | wrong | fixed |
| [1227](1227-metric-says-quiet-after-the-end.md) | The metrics call an alert quiet that has ended | wrong | fixed |
| [1228](1228-global-noise-in-map.md) | A draw from a global generator inside `map` is refused only in one spelling | wrong | fixed |
| [1229](1229-sums-that-still-overflow.md) | Sums of a float32 product still overflow | wrong | fixed |
| [1230](1230-window-used-twice-is-refused.md) | A window that two analyses use is refused | stops | fixed |
| [1231](1231-initial-fails-after-a-restart.md) | A resumed scan fails every step if its initial function cannot take a later one | stops | fixed |
| [1241](1241-wrong-first-step-thins-the-true-state.md) | A wrong `first_step` thins out the true state | lost | fixed |
| [1242](1242-sequel-forgets-its-rollback.md) | A rollback is forgotten with its first cluster | wrong | fixed |
| [1243](1243-absent-controller-holds-the-nodes.md) | A batch job idles until its time limit if Slurm's controller is away | stops | fixed |
| [1244](1244-a-copy-mixes-campaigns.md) | A directory and its copy become one campaign | wrong | fixed |
| [1245](1245-slow-analysis-thins-the-others.md) | Beside a slow analysis, thinning leaves few whole checkpoints | lost | fixed |
| [1246](1246-saved-without-a-state.md) | A checkpoint is called saved although a state is missing | promise | fixed |
| [1247](1247-restarted-recorder-exits-after-an-edit.md) | A restarted recorder exits if the recipe has been edited | lost | fixed |
| [1248](1248-sequel-takes-a-checkpoint-away.md) | A new cluster takes the last checkpoint away from a later rollback | lost | fixed |
| [1249](1249-recorder-not-restarted.md) | The recorder is not restarted after its node is lost | lost | fixed |
| [1271](1271-submodule-in-a-lambda.md) | A submodule that only a lambda uses is not imported | stops | fixed |
| [1272](1272-helper-exists-twice.md) | A helper beside the recipe exists twice, and one misses its settings | wrong | fixed |
| [1273](1273-second-trace-sees-the-first.md) | A recipe's second run starts from what its first has left in a helper | wrong | fixed |
| [1281](1281-shifted-coordinates-lose-their-axis.md) | Shifted coordinates lose their axis | wrong | fixed |
| [1282](1282-points-differ-from-xarray.md) | Points that DataArrays choose differ from xarray's | wrong | fixed |
| [1283](1283-function-gets-a-flipped-array-and-its-coordinates.md) | A function gets a flipped array beside coordinates that are not | wrong | fixed |
| [1284](1284-one-longer-step-is-taken-for-a-mistake.md) | A rollback by one longer step is taken for a mistake | wrong | fixed |
| [1291](1291-campaign-check-blames-an-unheard-step.md) | The simulated campaign's check rejects a true remark | promise | fixed |
| [1301](1301-uneven-backlog-overfills-a-worker.md) | An earlier run's uneven backlog overfills a worker | promise | fixed |
| [1302](1302-checker-misjudges-a-waking-analysis.md) | The checker takes an analysis that has just woken for a suspended one | promise | fixed |
| [1303](1303-cancel-after-a-failover-hides-results.md) | A cancel just after a failover hides the last results | lost | fixed |
| [1304](1304-lone-survivor-stops-a-job.md) | The last worker of a second machine stops a job | stops | fixed |
| [1311](1311-ended-executors-keep-pipes.md) | A worker keeps two files open for each executor that has ended | promise | fixed |
| [1321](1321-backups-take-the-executors-memory.md) | Backups take the memory of a healthy analysis | lost | fixed |
| [1322](1322-rank-waits-for-a-skipped-step.md) | A rank waits for a step that another has skipped | stops | fixed |
| [1323](1323-static-arrays-overfill-beside-a-backlog.md) | Static arrays overfill the workers beside a backlog of their own run | promise | fixed |
| [1324](1324-healthy-with-single-copies.md) | The status is healthy while pending steps have one copy | promise | fixed |
| [1341](1341-third-machine-stays-benched.md) | A healthy machine stays benched while the last one serves alone | lost | fixed |
| [1342](1342-late-death-ends-the-doubt.md) | A rank's later death lets a replaced scheduler publish | wrong | fixed |
| [1343](1343-comm-on-some-ranks-splits-a-simulation.md) | A simulation forms no run if only some ranks give `comm` | stops | fixed |
| [1344](1344-plain-comm-names-no-simulation.md) | Simulations with plain `MPI.Comm` objects are spliced | wrong | fixed |
| [1361](1361-setting-cuts-shared-memory.md) | A helper's variables no longer share their memory on the workers | wrong | fixed |
| [1362](1362-setting-copies-the-global-generator.md) | Two jobs draw the same noise | wrong | fixed |
| [1363](1363-sets-that-link-objects.md) | `apply` raises `RecursionError` for objects that are linked by sets | stops | fixed |
| [1364](1364-flag-without-its-set-up.md) | A flag arrives without the solver that it stands for | stops | fixed |
| [1365](1365-setting-in-an-unneeded-module.md) | A job is refused for a module that the workers never need | stops | fixed |
| [1367](1367-setting-taken-for-a-memo.md) | A helper's setting is missed though no function writes it | wrong | fixed |
| [1368](1368-large-table-slows-each-call.md) | A helper's large table slows the writing of each call | promise | fixed |
| [1369](1369-work-array-resets-a-state.md) | A trial call at a recipe's top resets its state | lost | fixed |
| [1370](1370-unread-constant-resets-a-state.md) | A constant that no function reads resets a state | lost | fixed |
| [1371](1371-cache-or-log-resets-a-state.md) | A cache or a log counts as a file that a function reads | lost | fixed |
| [1372](1372-logger-in-a-notebook-is-refused.md) | In a notebook, a function that uses a logger is refused | stops | fixed |
| [1381](1381-alert-index-beside-a-profile.md) | An alert's index is out of order beside a profile | wrong | fixed |
| [1382](1382-masked-assignment-in-map.md) | An assignment under a mask is refused inside `map` | stops | fixed |
| [1383](1383-alert-index-after-transpose-and-roll.md) | A roll puts the index of an alert on a reduced transpose out of order | wrong | fixed |
| [1384](1384-recorded-extreme-is-nan.md) | One tiny element makes a recorded profile NaN | wrong | fixed |
| [1385](1385-maximum-of-a-gradient-runs-out-of-memory.md) | The maximum of a gradient runs out of memory | stops | fixed |
| [1386](1386-reversed-assignment-in-map.md) | An assignment inside `map` mirrors the wrong axis | wrong | fixed |
| [1401](1401-empty-link-makes-a-guess-final.md) | A link that puts no step makes a wrong guess final | wrong | fixed |
| [1402](1402-rollback-taken-for-a-mistake.md) | A clock that stands still makes a rollback look like a mistake | wrong | fixed |
| [1403](1403-cancelled-suspended-link.md) | Cancelling a suspended link does not end its chain | promise | fixed |
| [1404](1404-deleted-copy-mixes-campaigns.md) | A copy that is deleted or moved still mixes two campaigns | wrong | fixed |
| [1405](1405-thinning-empties-a-stretch.md) | Thinning empties a stretch in which one analysis has no states | lost | fixed |
| [1406](1406-rollback-judged-by-the-abandoned-pace.md) | A rollback is judged by the pace of the steps that it abandons | wrong | fixed |
| [1407](1407-rollback-with-shorter-steps.md) | A rollback with shorter time steps is still doubted | wrong | fixed |
| [1421](1421-stalled-log-keeps-a-rank-from-exiting.md) | A stalled log keeps a rank from exiting | stops | fixed |
| [1451](1451-views-inside-one-setting.md) | Views inside one variable of a helper are cut | wrong | fixed |
| [1452](1452-copy-cuts-a-hidden-tie.md) | A copied variable loses a tie that no other variable shows | wrong | fixed |
| [1453](1453-set-up-through-another-name.md) | A trial call breaks a helper that sets itself up through another name | stops | fixed |
| [1454](1454-trial-call-still-resets-a-state.md) | A trial call at a recipe's top can still reset its state | lost | fixed |
| [1456](1456-tee-silences-the-bridge.md) | A rank says nothing if standard error has no descriptor | promise | fixed |
| [1457](1457-setting-beside-a-work-array.md) | A setting is ignored if it lies in one table with a work array | wrong | fixed |
| [1471](1471-third-machine-stops-every-job.md) | A lone worker on a third machine stops every job | stops | fixed |
| [1472](1472-benched-beside-a-small-machine.md) | A healthy machine stays benched beside one that is too small for the copies | lost | fixed |
| [1473](1473-executors-start-beside-idle-buffers.md) | New executors start beside a cancelled job's idle buffers | promise | fixed |
| [1491](1491-mask-as-the-whole-key.md) | An assignment under a lone mask inside `map` writes one block only | wrong | fixed |
| [1492](1492-merged-field-cannot-be-edited.md) | An edit to a field that is read across widths of floats is dropped | wrong | fixed |
| [1493](1493-alert-index-across-ranks.md) | An alert's index is wrong where arrays of different rank meet | wrong | fixed |
| [1494](1494-old-copy-hides-a-new-worker.md) | Workers leave with the only state if one has an old copy of the contact file | lost | fixed |
| [1521](1521-two-cut-workers-alternate.md) | Two workers that are cut off take turns on the bench without end | stops | fixed |
| [1522](1522-healthy-workers-benched-for-two-cut-ones.md) | Healthy workers are benched if two others are cut off together | stops | fixed |
| [1601](1601-peek-borrows-a-replaced-jobs-state.md) | A peek borrows the state of a job that has been replaced | wrong | fixed |
| [1602](1602-replacement-after-a-cancelled-backlog.md) | A replacement leaves steps out unnoticed, if the old job is cancelled | wrong | fixed |
| [1603](1603-replacement-of-an-analysis-that-had-ended.md) | A replacement goes on from an analysis that ended long before, and says nothing | wrong | fixed |
| [1604](1604-interrupted-replacement-retires-the-recipe.md) | An interrupted replacement retires the recipe | lost | fixed |
| [1605](1605-old-placement-after-a-restart.md) | A call that waits out a scheduler's restart goes by old news | wrong | fixed |
| [1606](1606-unfit-joiner-refuses-a-recipe.md) | A joiner without a module gets a running recipe refused for every later run | stops | fixed |
| [1607](1607-hung-job-outlives-cancel.md) | A replaced recipe's hung job outlives `cancel` | promise | fixed |
| [1608](1608-lower-recipe-omits-a-runs-first-steps.md) | Beside an alert, a recipe omits the first steps of every run | lost | fixed |
| [1621](1621-empty-chunks-inside-map.md) | Inside `map`, a selection gives NaN if some rank has no part in it | wrong | fixed |
| [1622](1622-argmax-method-depends-on-the-ranks.md) | Inside `map`, the method `argmax` gives a tie to the first rank | wrong | fixed |
| [1623](1623-more-numpy-calls-inside-map-differ.md) | Five more NumPy calls inside `map` give other numbers | wrong | fixed |
| [1624](1624-joined-coordinates-land-on-the-last-axis.md) | Joined coordinates land on the last axis | wrong | fixed |
| [1625](1625-banner-green-beside-an-alert-in-a-dict.md) | The banner is green while an alert in a dict fires | wrong | fixed |
| [1626](1626-hot-cell-on-a-profile-is-thinned-away.md) | A hot cell on a profile is thinned away | wrong | fixed |
| [1627](1627-stencil-takes-last-terms-coordinates.md) | A stencil takes the coordinates of its last term | wrong | fixed |
| [1628](1628-alert-on-a-stencil-names-another-cell.md) | An alert on a stencil names a neighbour of the cell | wrong | fixed |
| [1629](1629-json-abridges-labelled-arrays.md) | The JSON of `watch` abridges a DataArray or a Series | promise | fixed |
| [1630](1630-buffer-after-a-failed-open.md) | After a failed open, `tailrace_wants` leads to a NULL buffer | stops | fixed |
| [1631](1631-multiprocessing-rank-is-not-closed.md) | A rank that `multiprocessing` has forked is not closed as it ends | promise | fixed |
| [1632](1632-alert-between-two-probes.md) | An alert on two distant slices names a cell between them | wrong | fixed |
| [1633](1633-count-of-a-selection-is-still-nan.md) | `np.shape` of a selection is still NaN inside `map` | wrong | fixed |
| [1634](1634-negative-curve-is-drawn-as-positive.md) | A curve that turns negative is drawn as positive | wrong | fixed |
| [1635](1635-write-through-a-view-inside-map.md) | A write through a view inside `map` is dropped |  | fixed |
| [1636](1636-scan-from-zero-rounds-uint64.md) | A scan of uint64 from a plain 0 is rounded | wrong | fixed |
| [1637](1637-delay-line-of-four-is-refused.md) | A scan that keeps four steps is refused | promise | fixed |
| [1638](1638-negative-history-is-drawn-as-positive.md) | A curve's history still draws negative values as positive | wrong | fixed |
| [1639](1639-hot-cell-in-a-volume-is-missing.md) | A hot cell is missing from a volume's extremes | wrong | fixed |
| [1641](1641-sliced-lag-on-other-ranks.md) | A restart on other ranks drops a step behind a sliced `map` of a lag | lost | fixed |
| [1642](1642-given-up-ranks-take-the-campaign-back.md) | Ranks that were given up take the campaign back | wrong | fixed |
| [1643](1643-hard-linked-backup-shares-shards.md) | Going on in a backup of hard links overwrites the original | lost | fixed |
| [1644](1644-restored-copy-does-not-undo-a-rollback.md) | A restored copy does not undo a rollback on a standing cluster | wrong | fixed |
| [1645](1645-one-failed-read-costs-a-batch-job.md) | One failed read costs a whole batch job | lost | fixed |
| [1647](1647-padded-state-reset-by-an-edit.md) | An edit resets a sliced state that has once been on other ranks | lost | fixed |
| [1648](1648-dead-states-take-the-room.md) | The states of edited analyses take the others' room | lost | fixed |
| [1649](1649-dict-state-goes-by-position.md) | The items of a scan's state are exchanged at a restart | wrong | fixed |
| [1650](1650-trial-from-time-zero-is-followed.md) | A restart follows a trial that began at time 0 | wrong | fixed |
| [1651](1651-halo-of-a-partial-state.md) | A sliced state behind a halo is lost on fewer ranks | lost | fixed |
| [1652](1652-killed-scheduler-stays-down.md) | The Slurm script does not restart a killed scheduler | lost | fixed |
| [1653](1653-save-trusts-a-deleted-folder.md) | A save trusts a folder that has been deleted | lost | fixed |
| [1654](1654-workers-keep-links-of-an-old-token.md) | Workers keep links that were proved with a replaced token | hole | fixed |
| [1655](1655-recorder-takes-absence-for-final.md) | The recorder takes its job's absence for final | lost | fixed |
| [1656](1656-last-save-gives-up.md) | The recorder gives up its last save after a minute | promise | fixed |
| [1657](1657-edit-reads-a-partial-states-blanks.md) | An edit goes on from elements that a partial state never had | wrong | fixed |
| [1661](1661-full-collection-in-put.md) | A full garbage collection falls into `put` | promise | fixed |
| [1662](1662-lower-recipe-costs-the-second-step.md) | A lower recipe that is being compiled costs an alert a run's second step | promise | fixed |
| [1682](1682-last-placement-of-a-dying-machine.md) | A dying machine's last placement forfeits what the other still holds | lost | fixed |
| [1691](1691-excluded-ending-picks-the-logs.md) | The ending that a function leaves out picks the files of its definition | lost | fixed |
| [1701](1701-smaller-joiner-takes-a-backlog.md) | A smaller worker that joins is overfilled by a backlog | promise | fixed |
| [1711](1711-capture-given-up-while-the-cluster-is-away.md) | The recorder gives a capture up while the cluster is away | lost | fixed |
| [1721](1721-backup-taken-for-an-undone-rollback.md) | A backup is taken for an undone rollback | lost | fixed |
| [1722](1722-recorder-ends-while-the-scheduler-is-away.md) | A job waits for a recorder that was stopped while the scheduler was away | stops | fixed |
| [1723](1723-new-clock-leads-back-to-a-trial.md) | A clock that starts again leads back to a trial | wrong | fixed |
| [1724](1724-restart-with-another-array.md) | Given-up ranks take the campaign back if the restart has another array | wrong | fixed |
| [1725](1725-carried-slope-after-a-stray-time.md) | A carried derivative takes its slope against a stray time | wrong | fixed |
| [1726](1726-replacement-of-a-waiting-analysis.md) | A replacement leaves out the steps that wait for a recorder | lost | fixed |
| [1727](1727-dead-recorder-holds-back-a-higher-priority.md) | A lower job's dead recorder holds back a higher priority | promise | fixed |
| [1728](1728-another-job-ends-the-recorders-wait.md) | Another job ends the recorder's wait for its workers | lost | fixed |
| [1741](1741-waiting-statics-starve-an-alert.md) | A job that waits for its static arrays starves an alert | promise | fixed |
| [1742](1742-side-without-ranks-goes-on.md) | The side of a cut that no rank reaches goes on | stops | fixed |
| [1743](1743-benched-for-good-after-a-flapping-cut.md) | A worker stays benched after a cut that comes and goes | stops | fixed |
| [1744](1744-equal-newcomer-starves-an-alert.md) | A new job without room starves an alert of its priority | promise | fixed |
| [1761](1761-six-more-calls-inside-map-differ.md) | Six more NumPy spellings inside `map` give other numbers | wrong | fixed |
| [1762](1762-exit-statuses-that-mislead.md) | Two exit statuses mislead | wrong | fixed |
| [1763](1763-large-integer-beside-a-float.md) | A table rounds a large integer in a tuple that also holds a float | wrong | fixed |
| [1771](1771-ordinary-loops-inside-map-are-refused.md) | An ordinary loop inside `map` is refused | stops | fixed |
| [1772](1772-child-closes-its-bridge-too-early.md) | A child of `multiprocessing` closes its bridge under its solver's thread | stops | fixed |
| [1773](1773-table-taken-for-a-work-array.md) | A table that begins as zeros is taken for a work array | wrong | fixed |
| [1774](1774-option-taken-for-a-flag.md) | An option is taken for a memo if a function could complete it | wrong | fixed |
| [1775](1775-rebound-array-set-in-place.md) | An array is set in place though the analyst has replaced it | wrong | fixed |
| [1776](1776-flag-behind-an-unfollowed-name.md) | A flag arrives without its solver if its holder cannot be followed | stops | fixed |
| [1777](1777-twin-scans-exchange-their-parts.md) | Two scans that are alike take up each other's parts | wrong | fixed |
| [1778](1778-padded-lag-is-saved.md) | A lag's blanks are saved as if they were data | wrong | fixed |
| [1779](1779-functions-swapped-with-an-edited-input.md) | Two scans exchange their states while their input is edited | wrong | fixed |
| [1780](1780-reordered-item-was-never-kept.md) | An item of a state that was never kept goes on from its first value | wrong | fixed |
| [1781](1781-listed-logs-reset-a-state.md) | A log in a listed folder resets a state | lost | fixed |
| [1782](1782-passed-over-ending-is-read-elsewhere.md) | A table does not count if one loop passes over its ending | wrong | fixed |
| [1783](1783-lag-sliced-beside-its-scan.md) | A restart drops a step if a scan's lag is also sliced elsewhere | lost | fixed |
| [1784](1784-twin-overwrites-a-later-setting.md) | A helper's second module overwrites a later setting | wrong | fixed |
| [1785](1785-more-loops-inside-map-are-refused.md) | More ordinary functions inside `map` are refused | stops | fixed |
| [1786](1786-flag-arrives-without-its-table.md) | A flag arrives without the table that it stands for | wrong | fixed |
| [1787](1787-more-settings-taken-for-memos.md) | More settings are taken for memos | wrong | fixed |
| [1788](1788-list-from-a-set-resets-a-state.md) | A helper's list that is made from a set resets a state by chance | lost | fixed |
| [1789](1789-flag-goes-along-with-the-memos.md) | A flag goes along with the memos, without its set-up | wrong | fixed |
| [1801](1801-twin-scans-swapped-in-one-use.md) | One use of a scan passes to its twin, and reads blanks | wrong | fixed |
| [1802](1802-padded-lag-beside-a-partial-state.md) | An edit reads the blanks of a lag beside a partial state | wrong | fixed |
| [1803](1803-renamed-item-takes-anothers-place.md) | An item of a state takes another's values if a third is renamed | wrong | fixed |
| [1804](1804-twin-lags-swapped-in-one-use.md) | One use of a lag passes to its twin, and a scan takes in blanks | wrong | fixed |
| [1821](1821-leaver-released-in-doubt.md) | A scheduler that is cut off lets a leaving worker go | lost | fixed |
| [1841](1841-peek-waits-for-the-replacement.md) | After a replacement, a peek waits for the new job's first step | promise | fixed |
| [1842](1842-shrinking-backlog-starves-the-top.md) | A backlog that has to shrink starves the top priority | stops | fixed |
| [1843](1843-late-replacement-reports-a-gap.md) | A replacement without a step reports steps as left out | wrong | fixed |
| [1861](1861-older-state-with-a-halo.md) | An older release's state with a halo starts afresh on other ranks | lost | fixed |
| [1862](1862-threshold-resets-equal-scans.md) | An edit after a sliced state resets it beside a like scan | lost | fixed |
| [1863](1863-backup-from-after-a-failed-run.md) | A backup from just after a failed run is taken for an undone rollback | lost | fixed |
| [1864](1864-memos-go-along-with-a-namesake.md) | A setting with the name of a result takes all memos along | lost | fixed |
| [1865](1865-trial-of-a-helper-beside-the-recipe.md) | A trial call of a helper beside the recipe resets its state | lost | fixed |
| [1881](1881-annotated-class-on-the-newest-python.md) | On Python 3.15, a recipe beside an annotated class cannot be opened | stops | fixed |
| [1882](1882-lower-job-costs-steps-as-it-starts.md) | A lower job with large pieces costs a higher one some steps as it starts | promise | fixed |
| [1901](1901-clean-close-in-a-takeover-is-aborted.md) | A run that closes cleanly during a takeover is shown as aborted | wrong | fixed |
| [1902](1902-status-ignores-the-timeout.md) | `Client.status()` raises after 3 s, whatever the client's timeout | promise | fixed |
| [1903](1903-clean-close-behind-a-cut-is-aborted.md) | A run that closes while its ranks reach no worker is shown as aborted | wrong | fixed |
| [1921](1921-write-to-a-copy-changes-the-original.md) | Inside `map` and `scan`, a write to a copy changes the original too | wrong | fixed |
| [1922](1922-calls-inside-map-bind-late.md) | Inside `map`, a NumPy call sees what its arguments become later | wrong | fixed |
| [1923](1923-apply-along-axis-truncates-a-rank.md) | Inside `map`, `np.apply_along_axis` truncates some ranks' values | wrong | fixed |
| [1941](1941-capture-lost-to-a-read-error.md) | A few seconds of I/O errors lose a capture for good | lost | fixed |
| [1942](1942-read-error-at-start-ends-the-recorder.md) | An I/O error as a batch job starts still ends the recorder | stops | fixed |
| [1944](1944-restored-states-hide-later-rows.md) | States that are put back from a backup hide the later rows | lost | fixed |
| [1945](1945-full-output-ends-the-recorder.md) | Output on a full disk ends the recorder | lost | fixed |
| [1961](1961-replaced-array-overwrites-its-original.md) | A replaced array overwrites its original if the helper calls C | wrong | fixed |
| [1962](1962-long-function-stalls-submit.md) | A long function stalls `submit` | stops | fixed |
| [1963](1963-wrapper-runs-again.md) | A Python program that calls the command is run twice | stops | fixed |
| [1964](1964-edit-of-a-written-dict-is-missed.md) | An edit of a dict that a function also writes is missed | wrong | fixed |
| [1971](1971-padded-lag-mixed-beside-its-scan.md) | A padded lag reaches a function beside its scan | wrong | fixed |
| [1972](1972-fft-along-an-uncut-axis-drops-a-step.md) | An FFT along an uncut axis costs a sliced state a step | lost | fixed |
| [1973](1973-rounding-taken-for-mixing.md) | Rounding is taken for mixing, and resets a state | lost | fixed |
| [1974](1974-trial-hangs-or-ends-the-recipe.md) | A trial on random blocks hangs or ends the recipe | stops | fixed |
| [1975](1975-local-functions-lose-their-shared-array.md) | Local functions inside `map` lose the array that they share | wrong | fixed |
| [1976](1976-line-of-ones-decides-the-type.md) | A line of ones decides the type of `np.apply_along_axis` | stops | fixed |
| [1977](1977-clock-reset-costs-an-average-two-steps.md) | A new clock costs the average of a derivative two steps | lost | fixed |
| [1978](1978-factor-under-a-version-drops-a-step.md) | A new factor under a version drops a step | lost | fixed |
| [1979](1979-view-stops-following-its-work-array.md) | A view of a work array stops following it | wrong | fixed |
| [2001](2001-blanks-mixed-into-a-block.md) | `map_blocks` mixes a partial state's blanks into its result | wrong | fixed |
| [2002](2002-awaited-state-not-marked-as-padded.md) | The state of a hung analysis is padded without the mark | wrong | fixed |
| [2011](2011-edit-mixes-blanks-into-a-block.md) | After an edit, `map_blocks` mixes in a padded state's blanks | wrong | fixed |
| [2021](2021-printed-name-resets-a-state.md) | A log whose name a function prints resets its state | lost | fixed |
| [2022](2022-added-analysis-gives-no-reason.md) | An analysis that is removed and added again starts afresh with no reason | promise | fixed |
| [2041](2041-equal-without-room-starves-an-alert.md) | A new job with no room for a step starves an alert of its priority | promise | fixed |
| [2042](2042-late-vote-meets-a-new-contract.md) | With two buffers and the GIL held, a new lower job costs an alert a step | promise | fixed |
| [2081](2081-idle-buffers-get-an-executor-killed.md) | An executor is killed for the store's idle buffers | promise | fixed |
| [2101](2101-backup-after-a-checkpoint-hides-rows.md) | Restored states still hide rows if their run went past its checkpoint | lost | fixed |
| [2102](2102-wrapped-helper-loses-its-nonlocal.md) | Inside `map`, a wrapped helper loses its `nonlocal` tie | wrong | fixed |
| [2103](2103-lines-widened-for-the-trial.md) | `np.apply_along_axis` takes the wider type of its trial line | wrong | fixed |
| [2104](2104-work-array-that-is-a-default.md) | An array of zeros that is also a default fails every step beside C code | stops | fixed |
| [2105](2105-added-analysis-beside-stateless-ones.md) | An analysis that is added to a job without states gives no reason | promise | fixed |
| [2121](2121-late-recipes-steps-accepted-for-nobody.md) | Steps that only a late recipe asks for are accepted for nobody | promise | fixed |
| [2122](2122-slow-lower-recipe-shortens-the-promises.md) | While a lower recipe is compiled, an alert has only two steps promised | promise | fixed |
| [2123](2123-status-ignores-workers-that-are-back.md) | Without a scheduler, `status` raises although the workers are back | promise | fixed |
| [2124](2124-tiny-lower-job-splits-a-priority.md) | A tiny lower job makes equals get different verdicts | promise | fixed |
| [2141](2141-method-and-function-share-nothing.md) | A function and a method each get their own copy of a shared variable | wrong | fixed |
| [2142](2142-later-name-cuts-a-global.md) | A function that uses a later name misses what its helper sets by `global` | wrong | fixed |
| [2144](2144-false-change-of-definition.md) | After the upgrade, an unedited function is recorded with another definition | promise | fixed |
| [2145](2145-temporaries-of-several-analyses.md) | Several analyses' temporary values keep a worker past its limit | stops | fixed |
| [2161](2161-helper-sees-a-rebound-builtin.md) | A helper sees a builtin that the script rebinds after the call | wrong | fixed |
| [2162](2162-real-first-line-drops-imaginary-parts.md) | A real first line costs a rank its imaginary parts | wrong | fixed |
| [2201](2201-nonlocal-tie-is-cut.md) | Functions that share a `nonlocal` variable get a copy each | wrong | fixed |
| [2321](2321-opened-dataset-resets-a-state.md) | An opened dataset resets its state in every batch job | lost | fixed |
| [2322](2322-relative-file-name-of-a-recipe.md) | A recipe reads another folder's files through `__file__` | wrong | fixed |
| [2323](2323-changed-folder-goes-unnoticed.md) | A changed folder, or a file that an unlisted function reads, is mixed into a state | wrong | fixed |
| [2381](2381-cover-among-unequal-workers.md) | The loss of a large worker can overfill one of unequal workers | promise | fixed |
| [2461](2461-evaluate-misreads-saved-output.md) | `evaluate` misreads saved output | wrong | fixed |
| [2462](2462-replacement-splits-the-dashboard.md) | After a replacement, the dashboard hides a firing and forgets the past | wrong | fixed |
| [2463](2463-retiring-amid-a-fault-drops-results.md) | Workers that retire amid a fault take finished results with them | lost | fixed |
| [2481](2481-times-of-a-file-ignored.md) | A file's times are ignored | wrong | fixed |
| [2482](2482-unfinished-netcdf-read-as-data.md) | What a killed model never wrote is read as data | wrong | fixed |
| [2483](2483-moving-window-has-old-coordinates.md) | A moving window keeps its first coordinates | wrong | fixed |
| [2484](2484-numbers-from-flags-become-flags.md) | Numbers that are computed from flags turn back into flags | wrong | fixed |
| [2485](2485-late-firings-never-shown.md) | The dashboard drops the firings of a slow job that was replaced | wrong | fixed |
| [2501](2501-settings-loaded-by-path.md) | Edited settings that are loaded by their path are mixed into a state | wrong | fixed |
| [2502](2502-module-imported-by-a-step.md) | An edited module that a step imports is mixed into a state | wrong | fixed |
| [2503](2503-function-looked-up-in-globals.md) | A function that is looked up in `globals()` is no part of a definition | wrong | fixed |
| [2504](2504-symbolic-link-is-no-input.md) | A symbolic link that now leads elsewhere goes unnoticed | wrong | fixed |
| [2505](2505-input-opened-for-updating.md) | An HDF5 input that is opened with `r+` is not compared | wrong | fixed |
| [2506](2506-table-saved-for-the-steps.md) | A table that the recipe saves for its steps counts as data | wrong | fixed |
| [2507](2507-new-folder-resets-a-state.md) | A new working folder or `TMPDIR` resets a state in every batch job | lost | fixed |
| [2508](2508-factorisation-resets-a-state.md) | Any edit resets a state that uses a sparse factorisation | lost | fixed |
| [2509](2509-package-data-fails-every-step.md) | Reading a helper package's data fails every step | stops | fixed |
| [2510](2510-earlier-helpers-stay-installed.md) | A removed helper comes back while a state is judged | wrong | fixed |
| [2511](2511-constant-of-a-large-package.md) | A changed constant of a group's large package is mixed into a state | wrong | fixed |
| [2512](2512-text-attribute-of-a-data-array.md) | A DataArray's attributes of text are no part of a definition | wrong | fixed |
| [2531](2531-more-memory-is-refused.md) | A recipe that fits is refused once the workers have a little more memory | stops | fixed |
| [2541](2541-adaptive-time-step-resets-states.md) | An adaptive time step made a restart lose its states | lost | fixed |
| [2542](2542-refused-at-the-named-limit.md) | A job was refused at the memory limit that its refusal had named | stops | fixed |
| [2543](2543-sketch-of-another-shape-goes-on.md) | A sketched PCA went on from the sketch of a field of another shape | wrong | fixed |
| [2561](2561-healthy-while-behind.md) | The cluster is `healthy` while an analysis falls behind | wrong | fixed |
| [2562](2562-workers-that-would-not-help.md) | "Add workers" is advised where it changes nothing | wrong | fixed |
| [2563](2563-no-workers-no-scheduler.md) | A cluster without workers is reported as having no scheduler | wrong | fixed |
| [2571](2571-a-small-rack-limits-every-job.md) | A small rack limits every job | stops | fixed |
| [2572](2572-seeds-that-misjudge-the-leader.md) | Some seeds with stand-ins misjudge who should lead | tests | fixed |
| [2581](2581-stop-misses-a-silent-worker.md) | `tailrace stop` does not name a worker that has only just fallen silent | promise | fixed |
| [2582](2582-deaf-machine-stops-the-other.md) | One of two machines hears nothing, and the other stands still for 10 s | stops | fixed |
| [2583](2583-short-run-displaces-the-parent.md) | A restart goes on from a short run that had forgotten its `first_step` | wrong | fixed |
| [2584](2584-put-overruns-among-many-bridges.md) | A `put` overruns its bound when 128 bridges share a process | promise | fixed |
| [2591](2591-refused-beside-its-own-last-run.md) | A recipe is refused for a whole run because its last run's job had not quite ended | stops | fixed |
| [2611](2611-values-in-transit-outside-the-plan.md) | Large values on their way between workers can take a worker past its limit | stops | fixed |
| [2621](2621-lstat-is-not-observed.md) | What `lexists` or `islink` finds is no input | wrong | fixed |
| [2622](2622-old-copy-hides-a-change.md) | An old copy in the new working folder hides a change of the file that is read | wrong | fixed |
| [2623](2623-name-and-coordinate-units.md) | A DataArray's name and its coordinates' units are no part of a definition | wrong | fixed |
| [2624](2624-use-of-the-working-folders-name.md) | A state goes on whose steps use the name or the parent of a new working folder | wrong | fixed |
| [2625](2625-module-that-appears.md) | A module appears that a step had tried to import by a computed name | wrong | fixed |
| [2861](2861-outline-gains-an-axis.md) | A restart drops lags and windows that differ in their number of axes | lost | fixed |
| [2862](2862-skip-takes-a-later-cause.md) | A skip is blamed on the cause of a later step's refusal | promise | fixed |
| [2881](2881-weighted-percentile-takes-another-level.md) | A weighted percentile takes another level's value | wrong | fixed |
| [2882](2882-lower-priority-takes-room-for-particles.md) | A lower priority's particles fail an alert's steps | promise | fixed |
| [2883](2883-recorded-id-rounded-on-dashboard.md) | The dashboard of a recording shows another id | wrong | fixed |
| [2901](2901-peek-refused-on-staggered-blocks.md) | A peek is refused on staggered blocks, although a job has its state | promise | fixed |
| [2902](2902-lagged-stencil-resumes-slowly.md) | To resume the lag of a stencil, every worker goes through all ranks' chunks | promise | fixed |
| [2921](2921-relieved-workers-keep-a-rank.md) | Of several workers that hang, all but one keep a rank | stops | fixed |
| [2922](2922-ranks-avoid-the-wrong-worker.md) | Ranks that are cut off from a worker are kept from another one | stops | fixed |
| [2923](2923-second-sick-machine-blames-the-analysis.md) | A second machine that hangs soon after the first gets the analysis blamed | stops | fixed |
| [2924](2924-long-task-starts-again-at-a-terms-end.md) | A long task starts a third time when its first worker is tried again | promise | fixed |
| [2961](2961-lone-scheduler-splits-a-priority.md) | Without stand-ins, one cut makes an analysis skip accepted steps | promise | fixed |
| [2962](2962-retiring-workers-drop-finished-results.md) | Workers that retire without a scheduler take a finished job's results along | lost | fixed |
| [2963](2963-first-steps-loan-shrinks-too-soon.md) | On a busy machine, first steps take a worker past its limit | promise | fixed |
| [2981](2981-chain-refuses-arrays-from-ctypes.md) | Arithmetic fails on an array that came from ctypes | stops | fixed |
| [2982](2982-last-digit-of-sums-over-fortran-blocks.md) | A sum over Fortran blocks depends on other jobs in its last digit | wrong | fixed |
| [3081](3081-lower-recipe-skips-a-restarts-first-steps.md) | After a restart under load, a lower recipe skips the first steps | lost | fixed |
| [3082](3082-blocked-job-keeps-the-next-run-out.md) | A job that never gets its memory keeps the next run out | stops | fixed |
| [3161](3161-end-of-a-general-silence-evicts.md) | the end of a general silence evicted a healthy worker | promise | fixed |
| [3162](3162-a-campaigns-seed-shows-a-wrong-value.md) | A recipe that joins a run may leave out steps without saying so | wrong | fixed |
| [3181](3181-healed-cut-delays-a-takeover.md) | A cut that had healed delayed the next takeover by 6 s | promise | fixed |
| [3182](3182-start-of-a-general-silence-evicts.md) | The start of a general silence evicted healthy workers | promise | fixed |
| [3183](3183-copies-swamp-full-links.md) | Second copies and needless moves halved what full links carried | promise | fixed |
| [3201](3201-legs-push-dicts-out.md) | The legs of finished dicts push each other's results out | lost | fixed |
| [3202](3202-stream-lost-between-legs.md) | A stream fails or hangs if a leg ends while it rejoins | stops | fixed |
| [3203](3203-legs-push-history-out.md) | After 256 legs, tables lose rows and checkpoints are forgotten | lost | fixed |
| [3204](3204-hung-analysis-hides-states.md) | An analysis that hangs through a whole leg costs its job's other states that leg | lost | fixed |
| [3205](3205-checkpoint-before-redistribution.md) | A checkpoint just before a redistribution serves no restart | lost | fixed |
| [3221](3221-an-interrupt-as-a-put-begins-stops-the-run.md) | An interrupt as a put begins stops the run | stops | fixed |
| [3223](3223-a-float64-factor-hides-a-product.md) | A float64 factor hides a float32 product from a sum | wrong | fixed |
| [3224](3224-frequent-saves-never-free-their-states.md) | Frequent saves never free their states | stops | fixed |
| [3261](3261-table-inside-an-installed-package.md) | A changed table inside a group's package is mixed into a state | wrong | fixed |
| [3262](3262-size-or-date-of-an-unread-file.md) | A state goes on whose steps use only the size or date of a file | wrong | fixed |
| [3263](3263-slow-worker-is-named-late.md) | The worker behind an overload is named late, or never | promise | fixed |
| [3301](3301-an-alert-had-slow-steps-copied.md) | An alert had slow steps copied over full links, and `close` timed out | promise | fixed |
| [3401](3401-no-checkpoint-becomes-whole.md) | With slow saves, no checkpoint becomes whole | promise | fixed |
| [3421](3421-a-dicts-lags-warm-up-again.md) | A dict's state lacks steps after its first redistribution | wrong | fixed |
| [3422](3422-a-streams-state-starts-afresh.md) | A stream loses steps and its state at a redistribution | wrong | fixed |
| [3423](3423-equals-go-on-at-different-steps.md) | Jobs of one priority skip different steps after a redistribution | promise | fixed |
| [3461](3461-ready-for-a-lost-cluster.md) | `wait_for_analysis` trusts a cluster that is gone | promise | fixed |
| [3462](3462-copies-stay-together-beside-a-roomy-worker.md) | Copies stay together, although a new worker has room for them | promise | fixed |
| [3481](3481-a-mean-for-each-staggered-block.md) | A mean is made anew for each staggered block that it meets | promise | fixed |
| [3482](3482-joined-steps-take-no-room.md) | Steps that a job joined late take no room once it drains | promise | fixed |
| [3501](3501-many-ranks-on-a-slow-link-delay-the-alert.md) | Many ranks on a slow link delay the alert | promise | fixed |
| [3521](3521-a-hang-costs-the-next-run-two-steps.md) | A hang in one run costs the next run two quick steps | promise | fixed |
| [3523](3523-relieving-a-worker-gives-up-the-cover.md) | On the least memory, relieving a slow worker gives up the cover for a loss | promise | fixed |
| [3524](3524-a-restart-follows-the-abandoned-run.md) | With uneven time steps, a restart follows the run that a rollback had abandoned | wrong | fixed |
| [3526](3526-a-returning-worker-ends-a-ranks-leg.md) | A worker that returns after a redistribution makes a rank drop its steps | lost | fixed |
| [3527](3527-mistaken-runs-push-the-true-states-out.md) | Several runs that forgot `first_step` push the true run's states out of memory | lost | fixed |
| [3528](3528-a-hang-is-suspended-late-under-load.md) | On a busy machine, a hung analysis holds its equals back for over 25 s | promise | fixed |
| [3581](3581-a-hung-step-goes-to-another-sick-worker.md) | A hung step moves to a worker that had hung before | promise | fixed |
| [3582](3582-a-healed-cut-is-never-reported.md) | A worker stays benched after its pause has ended | stops | fixed |
| [3583](3583-a-new-job-waits-for-a-slot.md) | A new job stays `starting` until the simulation puts again | stops | fixed |
| [3584](3584-ready-before-the-vote.md) | `wait_for_analysis` returns just before a lower job's vote | promise | fixed |
| [3585](3585-a-worker-passes-its-least-limit.md) | Analyses that move whole fields can take a worker past its least limit | promise | fixed |
| [3601](3601-size-taken-through-a-runtime.md) | A state goes on although C++ has taken another size from a file | wrong | fixed |
| [3602](3602-listing-inside-the-c-library.md) | A state goes on although a `glob` in C finds other files | wrong | fixed |
| [3603](3603-a-relieved-worker-is-not-named.md) | The status blames a worker that has taken over a slow one's ranks | promise | fixed |
| [3604](3604-coordinates-lose-their-axis.md) | A dict's coordinates lose their axis at a redistribution | wrong | fixed |
| [3605](3605-redistribute-takes-other-coordinates.md) | `redistribute` accepts other coordinates | wrong | fixed |
| [4101](4101-stop-is-lost-at-redistribution.md) | Stop is lost at redistribution | lost | fixed |
| [4102](4102-reader-of-a-replacement-misses-steps.md) | Reader of a replacement misses steps | lost | fixed |
| [4103](4103-job-vanishes-at-redistribution.md) | Job vanishes at redistribution | lost | fixed |
| [4104](4104-dict-state-drops-a-step-at-redistribution.md) | Dict state drops a step at redistribution | lost | fixed |
| [4105](4105-stream-misses-steps-at-redistribution.md) | Stream misses steps at redistribution | lost | fixed |
| [4106](4106-file-resets-state-at-redistribution.md) | File resets state at redistribution | lost | fixed |
| [4107](4107-saved-in-the-next-leg-without-a-state.md) | A checkpoint is called saved while the leg before is behind | lost | fixed |
| [4108](4108-first-leg-gets-no-rows.md) | A slow analysis' first leg gets no rows | lost | fixed |
| [4109](4109-refused-leg-ends-the-recorder.md) | A refusal for one leg ends the recorder | lost | fixed |
| [4110](4110-short-leg-drops-steps-from-a-state.md) | Short leg drops steps from a state | lost | fixed |
| [4111](4111-redistribute-drops-the-only-capture.md) | Redistribute drops the only capture | lost | fixed |
| [4112](4112-healed-cut-makes-ranks-drop-steps.md) | Healed cut makes ranks drop steps | lost | fixed |
| [4113](4113-stale-coords-after-redistribute.md) | Stale coords after redistribute | wrong | fixed |
| [4114](4114-redistribution-moves-coordinates-to-another-axis.md) | Redistribution moves coordinates to another axis | wrong | fixed |
| [4115](4115-stream-state-restarts-at-redistribution.md) | Stream state restarts at redistribution | wrong | fixed |
| [4116](4116-map-changes-its-meaning-at-redistribution.md) | Map changes its meaning at redistribution | wrong | fixed |
| [4117](4117-redistribute-changes-coordinates-unnoticed.md) | Redistribute changes coordinates unnoticed | wrong | fixed |
| [4118](4118-leftover-adopt-strikes-at-redistribution.md) | Leftover adopt strikes at redistribution | wrong | fixed |
| [4119](4119-stream-and-table-end-at-redistribute.md) | Stream and table end at redistribute | wrong | fixed |
| [4120](4120-stream-ends-silently-at-failover.md) | Stream ends silently at failover | wrong | fixed |
| [4121](4121-open.md) | The dashboard repeats rows after redistributions and a replacement | wrong | fixed |
| [4122](4122-open.md) | A firing alert's banner flickers at redistributions | wrong | fixed |
| [4123](4123-open.md) | A redistribution hides a missing worker on the dashboard | wrong | fixed |
| [4124](4124-open.md) | A late dashboard counts too few firings | wrong | fixed |
| [4125](4125-table-fails-after-many-redistributions.md) | Table fails after many redistributions | stops | fixed |
| [4126](4126-worker-crash-at-redistribution-ends-a-living-run.md) | Worker crash at redistribution ends a living run | stops | fixed |
| [4127](4127-zipped-shards-hang-at-redistribution.md) | Zipped shards hang at redistribution | stops | fixed |
| [4128](4128-shard-never-hears-that-a-reader-left.md) | Shard never hears that a reader left | stops | fixed |
| [4130](4130-hung-analysis-piles-up-over-legs.md) | Hung analysis piles up over legs | stops | fixed |
| [4131](4131-stream-refused-after-loss-and-redistribute.md) | Stream refused after loss and redistribute | stops | fixed |
| [4132](4132-recorder-and-dashboard-grow-with-each-leg.md) | Recorder and dashboard grow with each leg | stops | fixed |
| [4133](4133-stream-reader-grows-with-each-leg.md) | Stream reader grows with each leg | stops | fixed |
| [4134](4134-replaced-job-calls-the-run-aborted.md) | Replaced job calls the run aborted | promise | fixed |
| [4135](4135-peek-at-a-state-refused-at-redistribution.md) | Peek at a state refused at redistribution | promise | fixed |
| [4136](4136-steer-refused-during-redistribution.md) | Steer refused during redistribution | promise | fixed |
| [4137](4137-lower-particle-job-holds-up-redistribution.md) | Lower particle job holds up redistribution | promise | fixed |
| [4138](4138-lower-job-has-no-results-for-whole-legs.md) | Lower job has no results for whole legs | promise | fixed |
| [4140](4140-peek-timeout-restarts-at-each-redistribution.md) | Peek timeout restarts at each redistribution | promise | fixed |
| [4141](4141-killed-rank-is-unconfirmed-after-redistribution.md) | Killed rank is unconfirmed after redistribution | promise | fixed |
| [4142](4142-cancel-forgets-earlier-legs.md) | Cancel forgets earlier legs | promise | fixed |
| [4143](4143-plan-forgets-checkpoint-of-earlier-leg.md) | A plan forgets the checkpoint of an earlier leg | promise | fixed |
| [4144](4144-refused-replacement-ends-a-dict.md) | Refused replacement ends a dict | promise | fixed |
| [4145](4145-open.md) | The dashboard takes legs for runs | promise | fixed |
| [4201](4201-restart-is-compiled-for-another-branch.md) | A restart is compiled for another branch's method | lost | fixed |
| [4202](4202-a-branch-deletes-its-parents-checkpoints.md) | A branch deletes the last checkpoints of its parent | lost | fixed |
| [4203](4203-numba-empty-loses-a-state.md) | Numba empty loses a state | lost | fixed |
| [4204](4204-upgrade-loses-a-state-behind-an-enum.md) | Upgrade loses a state behind an enum | lost | fixed |
| [4205](4205-failed-first-job-spoils-the-upgrade.md) | Failed first job spoils the upgrade | lost | fixed |
| [4206](4206-a-replacement-ignores-its-backup.md) | A replacement ignores the backup that it names | wrong | fixed |
| [4207](4207-restart-fills-a-lag-from-its-twin.md) | A restart fills a lag from its twin | wrong | fixed |
| [4208](4208-states-of-two-decompositions-are-mixed.md) | States of two decompositions are mixed | wrong | fixed |
| [4209](4209-state-goes-on-after-its-input-changed.md) | State goes on after its input changed | wrong | fixed |
| [4210](4210-gap-is-named-only-once.md) | A gap is named only once | wrong | fixed |
| [4211](4211-gap-is-never-named.md) | A gap is never named | wrong | fixed |
| [4212](4212-two-lags-exchange-their-pasts.md) | Two lags exchange their pasts | wrong | fixed |
| [4213](4213-average-mixes-two-clocks.md) | An average mixes two clocks | wrong | fixed |
| [4214](4214-old-sketch-of-another-shape-goes-on.md) | An old sketch of another shape goes on | wrong | fixed |
| [4215](4215-upgrade-gives-a-wrong-since.md) | An upgrade gives a wrong `since` | wrong | fixed |
| [4216](4216-capture-triggers-again.md) | A capture triggers again at each restart | wrong | fixed |
| [4217](4217-second-rollback-revives-blow-up.md) | Second rollback revives blow up | wrong | fixed |
| [4218](4218-a-trial-displaces-production.md) | A short trial displaces the production run | wrong | fixed |
| [4219](4219-resubmit-keeps-old-parameters.md) | Resubmit keeps old parameters | wrong | fixed |
| [4220](4220-edit-does-not-reset-a-state.md) | Edit does not reset a state | wrong | fixed |
| [4221](4221-a-spent-adoption-refuses-the-job.md) | An adoption that is long over has the recipe refused | stops | fixed |
| [4222](4222-an-adoption-is-ignored.md) | An adoption is ignored beside another run's later state | promise | fixed |
| [4223](4223-a-rollback-before-a-late-recorder.md) | A rollback that closes before its recorder comes is forgotten | wrong | fixed |
| [4301](4301-full-disk-drops-a-capture.md) | A full disk drops a capture for good | lost | fixed |
| [4302](4302-ctrl-c-destroys-the-previous-save.md) | Ctrl-C during a save destroys the previous one | lost | fixed |
| [4303](4303-damaged-backup-takes-the-live-state.md) | A damaged backup keeps live states from being saved anywhere | lost | fixed |
| [4304](4304-flaky-disk-ends-the-recorder.md) | On a flaky disk the only recorder finds a rival | lost | fixed |
| [4305](4305-moved-directory-with-a-link-is-a-stranger.md) | A directory that has moved and left a link is taken for a copy | lost | fixed |
| [4306](4306-adopted-state-is-called-saved.md) | An adopted state is called saved, and is not | lost | fixed |
| [4307](4307-save-trusts-a-truncated-state.md) | A save trusts a truncated state | lost | fixed |
| [4308](4308-quick-checkpoints-are-never-saved.md) | Quick checkpoints are never whole | lost | fixed |
| [4309](4309-thinned-replacement-drops-rows.md) | A thinned replacement drops the old job's backlog | lost | fixed |
| [4310](4310-saved-before-its-rows.md) | A checkpoint is called saved before its rows | lost | fixed |
| [4311](4311-recorder-killed-after-replace-drops-rows.md) | A recorder that is killed after a replacement drops rows | lost | fixed |
| [4312](4312-restored-list-revives-a-blow-up.md) | A restored list of states revives a blow-up | wrong | fixed |
| [4313](4313-truncated-shard-spoils-the-store.md) | A truncated shard reads as NaN, and then spoils its store | wrong | fixed |
| [4314](4314-live-copy-has-false-rows.md) | A copy from during a run has made-up rows | wrong | fixed |
| [4315](4315-restore-over-the-directory-hides-rows.md) | A backup that is unpacked over a trial hides rows | wrong | fixed |
| [4316](4316-damaged-recording-reads-as-ok.md) | A damaged recording reads as ok | wrong | fixed |
| [4317](4317-saved-capture-loses-its-axes.md) | A saved capture of a phase space loses its axes | wrong | fixed |
| [4318](4318-short-eviction-costs-the-batch-job.md) | Three seconds of ESHUTDOWN cost a run its analysis | stops | fixed |
| [4319](4319-plan-counts-on-a-purged-state.md) | A plan counts on a purged state | promise | fixed |
| [4401](4401-large-state-is-lost-on-smaller-workers.md) | A large state is lost on smaller workers | lost | fixed |
| [4402](4402-paused-stream-reader-loses-particle-steps.md) | A stream's reader that pauses loses steps of particles | lost | fixed |
| [4403](4403-particles-fail-on-unequal-machines.md) | Particles fail on unequal machines | lost | fixed |
| [4404](4404-cut-simulation-piles-onto-one-worker.md) | A simulation that was cut off piles onto one worker | lost | fixed |
| [4405](4405-first-new-worker-gets-everything.md) | The first new worker gets everything | lost | fixed |
| [4406](4406-particle-steps-fail-until-ranks-are-spread.md) | Steps of particles fail until their ranks are spread | lost | fixed |
| [4407](4407-planned-limit-fails-every-spectrum.md) | The planned limit fails every spectrum | lost | fixed |
| [4408](4408-lower-job-gets-the-top-one-killed.md) | A lower job gets the top one killed | lost | fixed |
| [4409](4409-concurrent-apply-fails-at-the-planned-limit.md) | A concurrent `apply` fails at the planned limit | lost | fixed |
| [4410](4410-pod-passes-the-limit-at-a-redistribution.md) | A POD passes the limit at a redistribution | lost | fixed |
| [4411](4411-small-blocks-pass-the-memory-limit.md) | Small blocks pass the memory limit | stops | fixed |
| [4412](4412-takeover-forgets-a-backlog.md) | A takeover forgets a backlog | stops | fixed |
| [4413](4413-a-first-step-claims-no-memory.md) | A first step claims no memory | stops | fixed |
| [4414](4414-too-many-particles-fail-field-analysis.md) | Too many particles fail an analysis of a field | promise | fixed |
| [4415](4415-particle-put-overruns.md) | Particle put overruns | promise | fixed |
| [4416](4416-rank-with-particles-passes-buffer-bytes.md) | A rank with particles passes `buffer_bytes` | promise | fixed |
| [4417](4417-many-analyses-pass-the-planned-limit.md) | Many analyses pass the planned limit | promise | fixed |
| [4501](4501-scheduler-in-a-copy.md) | A scheduler in a copy of the folder takes the cluster | lost | fixed |
| [4502](4502-old-log-erases-the-cluster.md) | An earlier cluster's log erases the cluster | lost | fixed |
| [4503](4503-deadline-keeps-a-hung-worker.md) | A deadline keeps a hung worker at work | lost | fixed |
| [4504](4504-joiner-without-a-package-fails-steps.md) | Joiner without a package fails steps | lost | fixed |
| [4505](4505-stand-ins-that-cannot-write.md) | Stand-ins that can no longer write still count | lost | fixed |
| [4506](4506-cleaned-contact-file.md) | A removed contact file erases a living cluster | lost | fixed |
| [4507](4507-confirmed-steering-vanishes.md) | A confirmed steering value vanishes | wrong | fixed |
| [4508](4508-ensemble-members-are-spliced.md) | Ensemble members are spliced | wrong | fixed |
| [4509](4509-forged-traffic.md) | Traffic between workers, and from ranks, could be forged | hole | fixed |
| [4510](4510-forged-join.md) | The holder of a port could forge a `Join` | hole | fixed |
| [4511](4511-three-unsafe-defaults.md) | Three unsafe defaults had only a warning | hole | fixed |
| [4512](4512-restored-log-disables-stand-ins.md) | A restored log disables the stand-ins | stops | fixed |
| [4513](4513-hard-linked-log-is-emptied.md) | A backup of the log by hard links is emptied | stops | fixed |
| [4514](4514-retiring-workers-take-the-last-scheduler.md) | Retiring workers take the last scheduler | stops | fixed |
| [4515](4515-hung-machine-keeps-a-sliced-analysis.md) | Hung machine keeps a sliced analysis | stops | fixed |
| [4516](4516-hung-worker-keeps-compiling-the-recipe.md) | Hung worker keeps compiling the recipe | stops | fixed |
| [4517](4517-deaf-scheduler-is-never-replaced.md) | Deaf scheduler is never replaced | stops | fixed |
| [4518](4518-cut-at-a-runs-start-splits-the-ranks.md) | Cut at a runs start splits the ranks | stops | fixed |
| [4519](4519-damaging-card-stops-all-results.md) | Damaging card stops all results | stops | fixed |
| [4520](4520-full-disk-at-a-retirement.md) | A worker that retires on a full disk stops every analysis | stops | fixed |
| [4522](4522-open.md) | One member of a Slurm array ends the others | stops | fixed |
| [4523](4523-full-disk-stops-alerts-at-redistribution.md) | Full disk stops alerts at redistribution | stops | fixed |
| [4524](4524-process-limit-crashes-the-cluster.md) | Process limit crashes the cluster | stops | fixed |
| [4525](4525-full-disk-at-a-join.md) | A worker that joins on a full disk stops every analysis | stops | fixed |
| [4526](4526-waiting-simulation-takes-all-files.md) | Waiting simulation takes all files | stops | fixed |
| [4529](4529-slow-link-keeps-its-second-copies.md) | Slow link keeps its second copies | promise | fixed |
| [4530](4530-joiners-are-evicted-while-they-download.md) | Joiners are evicted while they download | promise | fixed |
| [4532](4532-full-disk-leaves-drafts.md) | A full disk leaves a file every 2 s | promise | fixed |
| [4535](4535-suspended-analysis-costs-next-run-steps.md) | Suspended analysis costs next run steps | promise | fixed |
| [4601](4601-extreme-of-particles-underflows.md) | The extremes of a product of float32 columns underflow | wrong | fixed |
| [4602](4602-weighted-group-mean-overflows.md) | Weights hide a product from a group's mean | wrong | fixed |
| [4603](4603-sparse-product-depends-on-ranks.md) | A sparse product overflows on two ranks and not on one | wrong | fixed |
| [4604](4604-static-indices-hide-a-product.md) | A static connectivity hides a product from a sum | wrong | fixed |
| [4605](4605-histogram-ignores-axis-names.md) | The weights of a static array's histogram pair by position | wrong | fixed |
| [4606](4606-alert-on-bins-is-shifted.md) | An alert adds the window's shift to a histogram's bins | wrong | fixed |
| [4607](4607-stale-coordinates-of-another-array.md) | Stale coordinates of another array go unnoticed | wrong | fixed |
| [4608](4608-packed-value-depends-on-company.md) | A packed value depends on another analysis of the job | wrong | fixed |
| [4609](4609-copied-coordinates-ignore-moving.md) | A copy of `x.coords` has the declared coordinates of a moving axis | wrong | fixed |
| [4610](4610-pca-drops-a-small-column.md) | The PCA takes a column in small units for noise | wrong | fixed |
| [4611](4611-group-mean-of-integers-wraps.md) | A group's mean of large integers wraps | wrong | fixed |
| [4612](4612-fortran-sum-depends-on-a-row.md) | A sum over a Fortran block changes when another job reads its first row | wrong | fixed |
| [4614](4614-workers-draw-the-same-noise.md) | Workers draw the same noise | wrong | fixed |
| [4615](4615-write-inside-map-is-dropped.md) | Write inside map is dropped | wrong | fixed |
| [4616](4616-optional-module-is-not-found.md) | A step does not find an optional module beside its recipe | wrong | fixed |
| [4617](4617-one-stale-coordinate.md) | A single stale coordinate goes unnoticed | wrong | fixed |
| [4618](4618-empty-step-spoils-an-average.md) | A step without particles leaves a time average NaN for good | wrong | fixed |
| [4619](4619-integer-extremes-are-made-up.md) | Extremes of integers that no element has | wrong | fixed |
| [4620](4620-map-result-takes-a-wrong-label.md) | A nameless axis takes its neighbour's label | wrong | fixed |
| [4621](4621-plots-of-bins-are-shifted.md) | The dashboard adds the window's shift to a histogram's bins | wrong | fixed |
| [4622](4622-open.md) | The dashboard keeps a replaced alert's peak | wrong | fixed |
| [4623](4623-open.md) | A recording's CSV rounds large ids | wrong | fixed |
| [4624](4624-open.md) | The metrics disagree with the page | wrong | fixed |
| [4625](4625-open.md) | Steps without an alert are drawn as firing | wrong | fixed |
| [4626](4626-histogram-of-time-hangs.md) | A histogram of the time never publishes | stops | fixed |
| [4627](4627-bincount-by-coordinates.md) | `bincount` by constant labels never publishes | promise | fixed |
| [4628](4628-bin-centres-fail-shifted-steps.md) | Reading a histogram's bin centres fails every shifted step | promise | fixed |
| [4629](4629-smaller-untruths.md) | Smaller untruths on the dashboard | promise | fixed |
| [4701](4701-engine-restart-after-a-stop-between-outputs.md) | A restart after a stop between outputs loses steps | lost | fixed |
| [4702](4702-engine-checkpoint-between-outputs-is-not-marked.md) | A checkpoint between outputs is not marked | lost | fixed |
| [4703](4703-engine-restart-that-repeats-its-output.md) | A restart that repeats its output loses a checkpoint interval | lost | fixed |
| [4704](4704-open.md) | An error in the engine loses the step before, and leaves the other ranks waiting | lost | fixed |
| [4705](4705-c-redistribute-forgets-the-shift.md) | `tailrace_redistribute` forgets the shift | wrong | fixed |
| [4706](4706-fortran-empty-section-shifts-a-ranks-steps.md) | An empty Fortran section puts a rank one step behind | wrong | fixed |
| [4707](4707-engine-takes-unwritten-particles-for-none.md) | Particles that were not written are published as none | wrong | fixed |
| [4708](4708-engine-counts-overlapping-particles-twice.md) | Rows that two ranks put count twice | wrong | fixed |
| [4709](4709-engine-takes-one-rank-for-the-whole-launch.md) | Under an unknown launcher, each process of the engine is rank 0 of 1 | wrong | fixed |
| [4710](4710-engine-repeats-a-constant-mesh-that-is-missing.md) | A constant mesh that a step leaves out keeps its old value | wrong | fixed |
| [4711](4711-engine-reads-a-buffer-after-perform-data-write.md) | The engine reads a buffer after `PerformDataWrite` | wrong | fixed |
| [4712](4712-engine-takes-a-missing-species-for-an-empty-one.md) | A species that a step leaves out is published as empty | wrong | fixed |
| [4713](4713-engine-gives-nan-before-the-window-moves.md) | `z_shift` is NaN until the window moves | wrong | fixed |
| [4714](4714-c-shift-mistake-fails-every-later-put.md) | One wrong `tailrace_shift` fails every later put | stops | fixed |
| [4715](4715-shift-raises-on-a-rank-without-the-window.md) | A shift raises on a rank that holds none of the window | stops | fixed |
| [4716](4716-polled-stream-never-gives-a-step.md) | A stream that is polled never gives a large step | stops | fixed |
| [4717](4717-reading-stream-is-cancelled.md) | A stream is cancelled although its reader reads on | stops | fixed |
| [4718](4718-engine-aborts-the-simulation-at-its-last-output.md) | The engine kills WarpX at its last output | stops | fixed |
| [4719](4719-engine-takes-an-empty-file-for-the-first-step.md) | An empty file is taken for the first step | stops | fixed |
| [4720](4720-engine-dies-of-flush.md) | A code that calls `Flush` dies | stops | fixed |
| [4721](4721-engine-cannot-name-an-array-with-brackets.md) | The engine's lists cannot name an array with brackets | stops | fixed |
| [4722](4722-large-peek-fails-after-a-short-pause.md) | A large peek fails after a short pause | promise | fixed |
| [4723](4723-engine-waits-again-for-each-file.md) | Each new file waits out `FirstWait` again | promise | fixed |
| [4801](4801-replay-takes-masked-integers-for-data.md) | Replay takes masked integers for data | wrong | fixed |
| [4802](4802-bare-array-leaves-a-store-packed.md) | One array without axis names leaves a Zarr store undecoded | wrong | fixed |
| [4803](4803-replay-truncates-to-the-first-iterations-type.md) | Replay truncates to the first iterations type | wrong | fixed |
| [4804](4804-unit-si-overflows-single-precision.md) | Unit si overflows single precision | wrong | fixed |
| [4805](4805-times-called-t-are-passed-over.md) | Times called t are passed over | wrong | fixed |
| [4806](4806-temperature-is-taken-for-the-time.md) | Temperature is taken for the time | wrong | fixed |
| [4807](4807-replay-and-evaluate-differ-on-durations.md) | Replay and evaluate differ on durations | wrong | fixed |
| [4808](4808-evaluate-misreads-netcdf4s-times.md) | Evaluate misreads netcdf4s times | wrong | fixed |
| [4809](4809-evaluate-misses-an-h5py-files-groups.md) | Evaluate misses an h5py files groups | wrong | fixed |
| [4810](4810-evaluate-ignores-a-zarr-arrays-axis-names.md) | Evaluate ignores a zarr arrays axis names | wrong | fixed |
| [4811](4811-hdf5-scale-makes-other-arrays-static.md) | Hdf5 scale makes other arrays static | wrong | fixed |
| [4812](4812-replay-misses-hdf5-links.md) | Replay misses hdf5 links | wrong | fixed |
| [4813](4813-column-of-times-is-passed-over.md) | Column of times is passed over | wrong | fixed |
| [4814](4814-short-time-steps-are-rounded.md) | Short time steps are rounded | wrong | fixed |
| [4815](4815-dates-wrap-after-292-years.md) | Dates wrap after 292 years | wrong | fixed |
| [4816](4816-zarr-3-fill-value-is-data.md) | Zarr 3 fill value is data | wrong | fixed |
| [4817](4817-unwritten-unsigned-record-is-data.md) | Unwritten unsigned record is data | wrong | fixed |
| [4818](4818-unwritten-record-is-data-through-scipy.md) | Unwritten record is data through scipy | wrong | fixed |
| [4819](4819-truncated-last-file-of-a-series-is-read.md) | Truncated last file of a series is read | wrong | fixed |
| [4820](4820-replay-reads-unwritten-cells-from-stale-memory.md) | Replay reads unwritten cells from stale memory | wrong | fixed |
| [4821](4821-replay-takes-no-particle-output-for-no-particles.md) | Replay takes no particle output for no particles | wrong | fixed |
| [4822](4822-evaluate-ignores-the-times-of-dedalus-and-hw2d.md) | Evaluate ignores the times of dedalus and hw2d | wrong | fixed |
| [4823](4823-replay-dies-on-hdf5-with-half-floats.md) | Replay dies on hdf5 with half floats | stops | fixed |
| [4824](4824-replay-crashes-on-a-species-without-positions.md) | Replay crashes on a species without positions | stops | fixed |
| [4825](4825-packed-field-at-rest-is-refused.md) | Packed field at rest is refused | promise | fixed |
| [4826](4826-hdf5-with-a-time-scale-is-refused.md) | Hdf5 with a time scale is refused | promise | fixed |
| [4827](4827-netcdf-with-a-type-of-its-own-is-refused.md) | Netcdf with a type of its own is refused | promise | fixed |
| [4828](4828-netcdf-group-with-its-own-times-is-refused.md) | Netcdf group with its own times is refused | promise | fixed |
| [4829](4829-replay-leaves-out-a-curved-grids-coordinates.md) | Replay leaves out a curved grids coordinates | promise | fixed |
| [4830](4830-openpmd-mesh-without-labels-is-refused.md) | Openpmd mesh without labels is refused | promise | fixed |
| [5001](5001-lag-takes-the-new-static-array.md) | A lag takes the new static array | wrong | fixed |
| [5002](5002-replacing-after-redistribute-drops-steps.md) | Replacing after redistribute drops steps | lost | fixed |
| [5003](5003-replacement-raises-false-results-missed.md) | Replacement raises false results missed | wrong | fixed |
| [5004](5004-stream-dies-at-a-short-leg.md) | Stream dies at a short leg | stops | fixed |
| [5005](5005-new-keep-directory-erases-states.md) | New keep directory erases states | promise | fixed |
| [5006](5006-pending-replacement-silences-the-alert.md) | Pending replacement silences the alert | lost | fixed |
| [5031](5031-trial-copied-back.md) | Copying a trial's folder back over a living cluster's ends that cluster (relative of 4502) | lost | fixed |
| [5032](5032-restore-and-start.md) | A scheduler that is started right after a restore makes a living cluster's workers drop everything (relative of 4502) | lost | fixed |
| [5033](5033-removed-folder-not-put-back.md) | A contact file that is removed with its folder never comes back, and the next scheduler erases the living cluster (rest of 4506) | lost | fixed |
| [5034](5034-removed-folder-keeps-a-hung-worker.md) | Once the contact file's folder is removed, no hung worker is relieved and none retires (caused by the fix of 4520) | stops | fixed |
| [5035](5035-emptied-log-is-never-mended.md) | A log whose files were emptied is never put right, and the next worker's crash stops everything | stops | fixed |
| [5036](5036-hung-first-step-silences-others.md) | A job whose first step hangs silences other jobs for about 20 s or more, and costs them steps (caused by the fix of 4413) | stops | fixed |
| [5037](5037-workers-in-a-copy.md) | Workers that start in a copy of the folder before its scheduler serve the original cluster for good (rest of 4501) | promise | fixed |
| [5038](5038-second-mount-taken-for-a-copy.md) | A scheduler that is started through a second mount of the cluster's own folder erases it (caused by the fix of 4501) | lost | fixed |
| [5039](5039-stand-ins-in-a-copy.md) | Stand-ins that have only a copy of the folder still count, so one cut loses accepted steps (relative of 4505) | lost | fixed |
| [5040](5040-submit-on-a-full-disk.md) | Submitting a job while the contact file's disk is full stops every analysis (relative of 4520) | stops | fixed |
| [5061](5061-repeated-step-reads-its-neighbour.md) | A selection that names a step twice gets another step's value | wrong | fixed |
| [5062](5062-disk-error-empties-a-save.md) | A passing disk error makes `job.save` save nothing, and the job start afresh | lost | fixed |
| [5063](5063-save-keeps-a-purged-checkpoint-listed.md) | A save to a purged backup leaves its older checkpoints empty | lost | fixed |
| [5064](5064-recording-cannot-be-pickled.md) | A dataset of `open_results` can no longer be pickled | stops | fixed |
| [5065](5065-older-copy-under-a-recorder-leaves-a-hole.md) | Steps vanish if a kept directory is moved by a copy while its recorder runs | lost | fixed |
| [5066](5066-purged-list-of-runs-is-never-written-again.md) | A purged `recording.json` ends a campaign, although a damaged one is made again | stops | fixed |
| [5067](5067-upgrade-loses-a-state-behind-import-module.md) | A state of the last release starts afresh if its function calls `import_module` | lost | fixed |
| [5068](5068-upgrade-loses-the-state-of-a-capture.md) | A captured field's state of 0.4.0 starts afresh after the upgrade | lost | fixed |
| [5069](5069-relative-import-module-fails-every-step.md) | A recipe of 0.6.0 with a relative `import_module` fails every step | stops | fixed |
| [5070](5070-save-lacks-a-resumed-state.md) | A save silently lacks a resumed state whose directory has moved | lost | fixed |
| [5071](5071-restored-file-stays-damaged.md) | Rows of an earlier release stay `missed` after their file is restored | lost | fixed |
| [5072](5072-purged-directory-keeps-its-copy-out.md) | A whole copy is refused because the original directory has lost `states.json` | stops | fixed |
| [5073](5073-upgrade-mixes-a-fallback-with-its-module.md) | After the upgrade a state mixes a function's fallback with the module that it now finds | wrong | fixed |
| [5091](5091-stale-coords-through-client-array.md) | Stale coordinates still go unnoticed if the arrays come from `client.array` | wrong | fixed |
| [5092](5092-average-hides-a-blow-up.md) | An alert on a time average no longer fires when the field blows up | wrong | fixed |
| [5093](5093-sliced-average-reads-every-rank.md) | A slice of a time average now reads the whole field, if particles are behind it | promise | fixed |
| [5094](5094-upgrade-loses-lag-of-particle-average.md) | After the upgrade, a time average of lagged particles leaves out steps | lost | fixed |
| [5095](5095-average-with-static-product-weights-is-zero.md) | An average is 0 if its static weights are a float32 product | wrong | fixed |
| [5096](5096-covariance-with-product-weights.md) | A weighted variance is wrong if its weights are a float32 product | wrong | fixed |
| [5097](5097-number-of-the-step-hides-a-product.md) | A mean over particles overflows in the number that the step gives to every row | wrong | fixed |
| [5098](5098-peak-over-mean-is-zero.md) | A maximum is rounded to 0 or infinity before it meets a float64 number | wrong | fixed |
| [5099](5099-pca-of-unequal-columns-is-off.md) | The PCA of columns in different units is still off by up to 12% | wrong | fixed |
| [5100](5100-sparse-product-of-integers-wraps.md) | The product with a sparse matrix of integers wraps | wrong | fixed |
| [5101](5101-coords-of-moving-coords-stand-still.md) | The coordinates of maths on a moving axis stand still | wrong | fixed |
| [5102](5102-bins-are-not-marked-as-fixed.md) | A histogram's bins count as moving in a PCA's modes and in a saved capture | wrong | fixed |
| [5103](5103-shifted-steps-fail-without-own-numbers.md) | Analyses with no number of the analyst's now fail on every shifted step | stops | fixed |
| [5104](5104-average-of-a-first-infinity-is-nan.md) | A time average is NaN if its first step holds an infinity | wrong | fixed |
| [5105](5105-dropped-label-moves-weights-to-another-axis.md) | On a square grid, weights along `r` now silently meet `z` | wrong | fixed |
| [5106](5106-masked-cell-biases-an-average.md) | One masked cell makes a time average leave out the steps without particles | wrong | fixed |
| [5107](5107-empty-step-spoils-an-average-again.md) | A step without chosen particles again leaves a time average NaN for good | wrong | fixed |
| [5108](5108-advice-on-stale-coordinates-fails.md) | One look at `x.coords` fails a client's later jobs, even if they follow the advice | stops | fixed |
| [5110](5110-copying-a-recording-crashes-on-numpy-2-1.md) | Copying a recording's dataset crashes Python on NumPy 2.1 | stops | fixed |
| [5121](5121-rollback-is-taken-for-a-trial.md) | A blown-up state comes back in silence after one unrecorded batch job | wrong | fixed |
| [5122](5122-sum-of-a-lag-takes-the-old-static-array.md) | A sum of a lag takes the old static array for an operand that is not lagged | wrong | fixed |
| [5123](5123-moved-directory-loses-a-capture.md) | A directory that is moved by a copy still loses captures and rows in silence | lost | fixed |
| [5124](5124-upgrade-gives-a-lag-the-new-static-array.md) | After the upgrade a lag still takes the new static array, and nothing says so | wrong | fixed |
| [5141](5141-derived-array-is-masked-by-its-old-range.md) | `evaluate` turns a converted xarray array into NaN | wrong | fixed |
| [5142](5142-engine-drops-the-output-after-an-initial-one.md) | The engine drops the first regular output after an initial one | lost | fixed |
| [5143](5143-engine-takes-a-repeated-stop-for-the-beat.md) | A restart's repeated output displaces regular ones, if a checkpoint or stop soon follows | lost | fixed |
| [5144](5144-unwritten-cells-of-a-variable-based-series.md) | `replay` still reads unwritten cells as data in a variable-based series | wrong | fixed |
| [5145](5145-wall-clock-wins-over-times-in-code-units.md) | A timer is taken for the steps' times if `t` has the code's own unit | wrong | fixed |
| [5146](5146-counter-of-floats-is-taken-for-the-times.md) | A counter of floats is taken for the times, beside a variable `time` | wrong | fixed |
| [5147](5147-valid-range-of-another-type-is-ignored.md) | Values outside `valid_range` are data in Zarr, or if the range is in doubles | wrong | fixed |
| [5148](5148-refused-put-without-a-time-mixes-steps.md) | A rank that goes on after a refused put still mixes steps if no time is given | wrong | fixed |
| [5149](5149-refused-put-before-redistribute-stops-all-ranks.md) | A refused put just before `redistribute` raises on every rank | stops | fixed |
| [5150](5150-wants-answers-for-the-refused-step.md) | After a refused put, `wants` answers for the wrong step, and a good step is lost | lost | fixed |
| [5151](5151-grid-mapping-stops-replay.md) | A CF file's grid mapping stops `replay`, although no job reads it | stops | fixed |
| [5152](5152-times-in-femtoseconds-are-refused.md) | Times called `t` are refused if their unit is fs | stops | fixed |
| [5153](5153-whole-seconds-on-the-time-axis-are-refused.md) | The time axis' own coordinate is refused if it holds integers | stops | fixed |
| [5154](5154-shift-raises-on-a-rank-with-part-of-the-window.md) | A shift still raises on a rank that holds only one of two moving axes | stops | fixed |
| [5155](5155-misspelt-shift-leaves-the-window-still.md) | A misspelt shift silently leaves a declared window's coordinates still | wrong | fixed |
| [5161](5161-lag-passes-over-a-failed-step-at-a-border.md) | After a redistribution or restart, a lag takes an older step for the one that failed | wrong | fixed |
| [5162](5162-dict-state-mixes-two-versions-of-a-module.md) | A dict's state mixes two versions of a module at a redistribution | wrong | fixed |
| [5163](5163-failed-leg-erases-a-dicts-state.md) | A dict's state is gone after one leg in which its analysis could not be built | lost | fixed |
| [5164](5164-edited-input-resets-a-running-recipe.md) | A file that is edited for the next batch job changes and resets the running recipe | lost | fixed |
| [5165](5165-refused-put-before-redistribute-stops-the-run.md) | One refused put just before a redistribution stops all analysis for the rest of the run | stops | fixed |
| [5166](5166-lost-step-takes-the-next-with-it.md) | A lost step costs a small lag one step more than it should | lost | fixed |
| [5167](5167-copied-array-ends-a-dict.md) | A dict that uses `copy.copy` of an array ends at a redistribution | stops | fixed |
| [5168](5168-kept-sliced-state-restarts-at-a-redistribution.md) | Under `--keep`, a sliced state starts afresh at a redistribution | lost | fixed |
| [5201](5201-variance-fails-at-the-planned-limit.md) | A variance that leaves a field fails every step at the planned limit | lost | fixed |
| [5202](5202-groupby-fails-at-the-planned-limit.md) | Means over regions pass the planned limit, or fail every step | lost | fixed |
| [5203](5203-packed-derivative-fails-at-the-planned-limit.md) | A derivative or window of a packed field fails every step at the planned limit | lost | fixed |
| [5204](5204-long-roll-is-refused-at-the-planned-limit.md) | A roll along a long axis is refused at the planned limit, and a gradient passes it | stops | fixed |
| [5205](5205-redistribution-fails-accepted-particle-steps.md) | A redistribution during a failover fails accepted steps of particles, if an alert has a higher priority | lost | fixed |
| [5206](5206-redistribution-loses-states-at-the-planned-limit.md) | At the planned limit, a redistribution loses the states of a recipe with many small analyses | lost | fixed |
| [5231](5231-derivative-overflows-before-its-mean.md) | A float32 `derivative` overflows before its mean, maximum or alert | wrong | fixed |
| [5232](5232-counter-called-t-wins-over-the-times.md) | A counter called `t` is taken for the times, beside a variable `time` | wrong | fixed |
| [5234](5234-array-scaled-in-place-is-masked.md) | An array that is scaled in place is still masked by its old range | wrong | fixed |
| [5235](5235-early-put-on-some-ranks-stops-all.md) | A put of the new blocks just before `redistribute` still stops the run | stops | fixed |
| [5236](5236-unwritten-integers-are-zeros.md) | `replay` reads unwritten integers as zeros in a variable-based series | wrong | fixed |
| [5237](5237-round-times-lose-to-dates-of-writing.md) | Times that are whole numbers lose to the dates of writing | wrong | fixed |
| [5238](5238-temperature-in-joules-is-taken-for-the-time.md) | A temperature `t` in J, ev or KeV is taken for the times | wrong | fixed |
| [5261](5261-edit-of-a-decorated-call-is-missed.md) | A state goes on after an edit to a `__call__` that has a library's decorator | wrong | fixed |
| [5262](5262-edit-of-a-quantitys-unit-is-missed.md) | A state goes on after an edit to the unit of an Astropy or unyt quantity | wrong | fixed |
| [5263](5263-new-variable-is-missed-in-a-copy.md) | A state goes on after a variable is set, if its function looks in a copy of `os.environ` | wrong | fixed |
| [5264](5264-removed-folder-is-missed.md) | A state goes on after a folder is removed whose presence it asks about | wrong | fixed |
| [5265](5265-new-name-in-a-listing-is-missed.md) | A state goes on although a listing gives a new name with a leading dot, or any new name under `os.fwalk` | wrong | fixed |
| [5266](5266-table-in-the-users-cache-is-missed.md) | A state goes on after a table under `~/.cache` has changed | wrong | fixed |
| [5267](5267-edits-that-no-digest-holds.md) | A state goes on after an edit to a default of an installed closure, a field's metadata, and other values that no digest holds | wrong | fixed |
| [5268](5268-comment-resets-a-vectorized-state.md) | A new comment resets a state whose function calls a `numba.vectorize` | lost | fixed |
| [5269](5269-threshold-in-a-helper-resets-a-state.md) | An edit to an alert's threshold in a helper module resets a state that does not use it | lost | fixed |
| [5270](5270-plan-passes-an-open-directory.md) | `plan --keep` passes a directory that everybody may write to, which `submit` then refuses | promise | fixed |
| [5271](5271-numba-signature-resets-every-state.md) | With one `@numba.njit(SIGNATURE)` in a recipe, a redistribution or a restart on other blocks resets every state | lost | fixed |
| [5272](5272-dashboard-mixes-a-restored-recording.md) | The dashboard of a recording mixes two runs after the directory is restored from another copy | wrong | fixed |
| [5273](5273-touched-file-is-never-compared-again.md) | After a `touch` during a run, or with a date in the future, a file's later edits no longer reset a state | wrong | fixed |
| [5302](5302-one-blocks-values-mix-decompositions.md) | A state or a lag of one block's values mixes decompositions | wrong | fixed |
| [5321](5321-restart-revives-a-dropped-clock.md) | A restart revives a new clock that the run had dropped | promise | fixed |
| [5322](5322-return-to-an-abandoned-run.md) | A return to an abandoned run follows the rollback | wrong | fixed |
| [5323](5323-unnamed-member-follows-another.md) | An unnamed member of a scan follows another | wrong | fixed |
| [5324](5324-mistaken-runs-push-a-state-out.md) | Mistaken runs push the true state out of memory | lost | fixed |
| [5341](5341-step-without-room-is-accepted-and-failed.md) | A step whose particles fit nowhere is accepted, and then fails | lost | fixed |
| [5342](5342-draining-job-skips-an-accepted-step.md) | A job that drains skips steps which its equals get | lost | fixed |
| [5343](5343-small-worker-passes-its-limit-after-a-loss.md) | After a loss, a small worker passes its planned limit | promise | fixed |
| [5361](5361-a-close-before-the-next-leg-counts-as-a-crash.md) | Ranks that close while their next leg is held up count as vanished | wrong | fixed |
| [5381](5381-top-of-a-product-picks-wrong-rows.md) | `top` by a float32 product picks the wrong rows | wrong | fixed |
| [5382](5382-long-openpmd-axis-kills-the-simulation.md) | An openPMD axis of over 65,536 points kills the simulation | stops | fixed |
| [5383](5383-upgrade-resets-states-of-meshes-with-unit-si.md) | An upgrade resets the states of float32 meshes with a `unitSI` | lost | fixed |
| [5401](5401-unloadable-replacement-takes-over.md) | A replacement that no worker can load takes the running recipe's place | lost | fixed |
| [5402](5402-pint-quantities-fail-every-step.md) | A function with quantities of a Pint registry fails every step | stops | fixed |
| [5403](5403-private-slot-cannot-be-loaded.md) | No worker can load a class that has a private name in `__slots__` | stops | fixed |
| [5404](5404-late-analysis-says-it-starts-afresh.md) | An analysis of `x[N:]` says that it starts afresh before its first step | promise | fixed |
| [5405](5405-table-of-an-empty-later-run.md) | A table comes back empty if a waiting simulation closes just before the running one | wrong | fixed |
| [5406](5406-countless-versions-crash-the-scheduler.md) | A job that asks for countless versions of its state crashes the scheduler | stops | fixed |
| [5407](5407-copies-on-python-3-14.md) | On Python 3.14, a copy lacks a class' annotations, and cannot hold a `partialmethod` | stops | fixed |
| [5421](5421-particle-job-ends-a-higher-jobs-generator.md) | Submitting a lower job that reads particles makes a higher job fail every later step | stops | fixed |
| [5422](5422-suspended-particle-job-blinds-an-alert.md) | A suspended analysis of particles makes an alert on a field skip every step for good | stops | fixed |
| [5423](5423-skipped-step-is-accepted-after-a-border.md) | Just after a redistribution or restart, a step whose particles find no room is still accepted | lost | fixed |
| [5424](5424-refused-put-at-a-repeated-time-mixes-steps.md) | A refused put just before the clock first repeats still mixes every later step | wrong | fixed |
| [5425](5425-dead-recorder-of-particles-blinds-an-alert.md) | Once the recorder of a particle recipe is killed, an alert skips every step, and `close` waits | stops | fixed |
| [5441](5441-crowded-ensemble-never-gets-a-run.md) | Simulations that start together fill the workers' places to wait, and none ever gets a run (from the fix of 4526) | stops | fixed |
| [5442](5442-late-halves-pass-for-a-later-simulation.md) | Unnamed ranks that are slow to reach the cluster pass for young ones, and a spliced run goes on (rest of 4508) | wrong | fixed |
| [5443](5443-waiting-joiner-stops-a-leg-on-a-full-disk.md) | On a full disk, a worker that waits to join makes the next redistribution stop every analysis (rest of 4523) | stops | fixed |
| [5444](5444-retiring-worker-stops-the-next-run-on-a-full-disk.md) | On a full disk, a retiring worker leaves between two runs, and the next run gets no analysis (rest of 4523) | stops | fixed |
| [5445](5445-survivor-of-a-crash-joins-the-restart.md) | A rank that outlives its aborted run is spliced with the restart, even under a name | wrong | fixed |
| [5446](5446-refusal-spreads-to-another-simulation.md) | The refusal of doubled ranks spreads for good to any unnamed simulation that starts meanwhile (from the fix of 4508) | stops | fixed |
| [5461](5461-edit-of-a-pint-unit-is-missed.md) | A state goes on after a unit of the recipe's Pint registry is redefined | wrong | fixed |
| [5462](5462-seeded-scan-fails-after-a-fault.md) | After any worker dies or joins, an analysis with a seeded generator fails every further step | lost | fixed |
| [5463](5463-option-resets-a-state-at-the-upgrade.md) | The upgrade resets a state whose recipe sets a library's option, though its values are the same | lost | fixed |
| [5464](5464-tidying-up-resets-states.md) | Removing old output folders, or an editor's swap file, resets states | lost | fixed |
| [5465](5465-font-size-gets-a-plot-refused.md) | A function that calls `plt.figure` is refused once the script has set a font size or a style | stops | fixed |
| [5466](5466-themes-colour-map-fails-every-step.md) | After `seaborn.set_theme()`, every step fails that calls `contour` or `imshow` | stops | fixed |
| [5467](5467-cached-property-gets-a-job-refused.md) | A job is refused once a trial call has filled a package's `cached_property` | stops | fixed |
| [5468](5468-application-registry-fails-every-step.md) | After `pint.set_application_registry`, every step fails with "different registries" | stops | fixed |
| [5469](5469-trial-call-gets-pillow-refused.md) | A function that uses Pillow is refused after a trial call, if the script imports Matplotlib | stops | fixed |
| [5470](5470-moved-directory-misses-an-earlier-leg.md) | A directory that is moved across a redistribution gets `missed` rows that the cluster still has | lost | fixed |
| [5471](5471-edit-behind-a-passed-module-is-missed.md) | A state goes on after a setting changes, if its function passes on a submodule or a module that it imports | wrong | fixed |
| [5472](5472-jax-constants-lose-their-precision.md) | With `jax_enable_x64`, a function's JAX arrays reach the workers as float32 | wrong | fixed |
| [5473](5473-librarys-upgrade-resets-states.md) | A new release of a library resets a state that uses its decorator or its type in an annotation | lost | fixed |
| [5481](5481-precision-leaks-between-traces.md) | A recipe that sets a precision after its first call is refused | stops | fixed |
| [5502](5502-scaled-zarr-is-masked.md) | An array from Zarr, a group or SciPy that is scaled in place is still masked | wrong | fixed |
| [5503](5503-put-does-not-open-a-step.md) | A code that ends its steps by `BetweenStepPairs`, without `BeginStep`, has them merged into one | wrong | fixed |
| [5504](5504-held-outputs-wait-for-a-dead-cluster.md) | A later output stalls the simulation for twice `FirstWait` once the cluster has ended | promise | fixed |
| [5505](5505-float-iterations-win-over-the-times.md) | Iterations that are stored as floats win over a variable that is marked as the time | wrong | fixed |
| [5506](5506-whole-femtoseconds-lose-to-dates.md) | Whole times in fs, ps or µs lose to the dates of writing | wrong | fixed |
| [5507](5507-checkpoint-drops-a-new-beats-first-output.md) | The engine still drops the first regular output if a checkpoint follows it | lost | fixed |
| [5508](5508-restart-takes-the-checkpoint-before-the-stop.md) | A restart through the engine loses the last regular output, if a checkpoint came just before it | lost | fixed |
| [5521](5521-second-call-gets-a-changed-argument.md) | After a move, a function with noise that works in place is applied twice | wrong | fixed |
| [5522](5522-batched-noise-repeats-after-a-move.md) | Noise that is drawn for several steps at a time repeats after a move | wrong | fixed |
| [5523](5523-two-analyses-see-different-noise.md) | After a worker's crash, two analyses of one random sample see different samples | wrong | fixed |
| [5524](5524-lower-filter-blinds-a-higher-alert.md) | A lower job's selection of particles makes a higher alert skip every step | stops | fixed |
| [5525](5525-dask-spectrum-fails-at-the-planned-limit.md) | A spectrum by Dask in map fails every step at the planned limit | lost | fixed |
| [5527](5527-awkward-transform-fails-at-the-planned-limit.md) | The transform of a long line of awkward length fails every step at the planned limit | lost | fixed |
| [5541](5541-packages-colour-map-is-registered-twice.md) | A job that uses cmocean is refused if one of its colour maps is the default (from the fix of 5466; works in b4ebbfcf) | stops | fixed |
| [5542](5542-packages-quantities-have-another-registry.md) | A package's Pint constant and the script's have different registries, and every step fails (rest of 5468; works in b4ebbfcf) | stops | fixed |
| [5543](5543-state-with-a-quantity-fails.md) | A state that holds a Pint quantity fails every step after a restart, or at once with one's own registry (works in b4ebbfcf) | lost | fixed |
| [5544](5544-library-is-imported-before-its-environment.md) | The environment that a module of import_on_workers sets comes too late for JAX or Matplotlib (from da10b4b0; works in b4ebbfcf) | wrong | fixed |
| [5545](5545-busy-folder-is-taken-for-data.md) | An old folder that gains a file during the run no longer counts, so a state goes on after it is removed (5264 again, from the fix of 5464) | wrong | fixed |
| [5546](5546-slow-clock-aborts-a-running-simulation.md) | A later simulation whose clock is behind gets the running one aborted (from the fix of 5442; works in b4ebbfcf) | stops | fixed |
| [5547](5547-precision-after-an-import-gets-a-recipe-refused.md) | A recipe is refused if an import in it sets a precision, and it raises that later (rest of 5481; rare; works in b4ebbfcf) | stops | fixed |
| [5548](5548-list-of-settings-passes-for-a-registry.md) | A package's list of settings that starts empty is not compared, and the workers silently use their own (4613 again, from da10b4b0) | wrong | fixed |
| [5561](5561-new-time-step-revives-a-blow-up.md) | A blown-up state comes back in silence if the time step changes in an unrecorded batch job | wrong | fixed |
| [5562](5562-undecided-restart-resets-each-later-one.md) | After one undecided restart, each later batch job starts afresh too | lost | fixed |
| [5563](5563-run-without-a-step-resets-a-campaign.md) | A run that puts no step makes the next restart start afresh | lost | fixed |
| [5564](5564-imported-modules-input-changes-a-leg.md) | A redistribution takes up an edited file that a module reads as workers import it | wrong | fixed |
| [5565](5565-second-restart-follows-a-trial.md) | A restart follows a trial, though production had already restarted from that checkpoint | wrong | fixed |
| [5566](5566-lag-passes-over-a-failed-leg.md) | A lag reaches across a leg in which its analysis has failed | wrong | fixed |
| [5601](5601-capture-goes-after-32-legs.md) | A running job's only capture is gone after 32 redistributions, and is never listed as dropped | lost | fixed |
| [5602](5602-captures-raises-after-32-legs.md) | `job.captures()` raises `CaptureLost` for an idle client after 32 redistributions | stops | fixed |
| [5603](5603-late-shard-hangs-zipped-readers.md) | Zipped shards get no step if the ranks redistribute before the last reader has come | stops | fixed |
| [5604](5604-cut-at-a-redistribution-aborts-the-run.md) | A rank that is cut off at a redistribution is taken for dead, and a living run's jobs end | lost | fixed |
| [5605](5605-restarted-scheduler-strands-tcp-clients.md) | Restarting the scheduler after a takeover cuts off every connected `tcp://` client for good | stops | fixed |
| [5606](5606-retiring-workers-drop-a-streams-steps.md) | Retiring workers leave with a stream's unread steps | lost | fixed |
| [5607](5607-refused-job-ousts-a-higher-one.md) | A refused lower recipe ousts a running higher job at the next redistribution | stops | fixed |
| [5608](5608-refused-job-takes-a-higher-ones-memory.md) | A refused lower recipe takes a running higher job's memory at the next redistribution | stops | fixed |
| [5609](5609-cancel-forgets-its-last-step.md) | `cancel` says that no step was sent for a job, if the ranks redistribute meanwhile | wrong | fixed |
| [5621](5621-einsum-fails-after-a-redistribution.md) | A dict's map or scan with einsum, tensordot or a weighted mean fails after a redistribution | lost | fixed |
| [5622](5622-first-files-range-masks-the-later-ones.md) | The first file's valid range silently masks good values of the later files | wrong | fixed |
| [5623](5623-assigned-cells-are-masked.md) | Cells that an analyst has assigned to are still masked by the file's valid range | wrong | fixed |
| [5625](5625-series-of-netcdf4-cannot-be-read.md) | evaluate no longer reads a variable of netCDF4.MFDataset | stops | fixed |
| [5626](5626-write-to-a-diagonal-is-dropped.md) | In map, a write through einsum's diagonal or clip's positional out is silently dropped | wrong | fixed |
| [5627](5627-opened-file-is-read-again-in-a-new-leg.md) | An operand from an opened file silently takes the file's new values at a redistribution | wrong | fixed |
| [5628](5628-opened-file-is-read-again-after-a-crash.md) | A function's array from open_dataset changes its values when a worker crashes | wrong | fixed |
| [5629](5629-map-changes-behind-a-modules-variable.md) | A dict's map still changes its meaning at a redistribution, through a module's or a class's variable | wrong | fixed |
| [5630](5630-operand-from-h5py-ends-a-dict.md) | A small operand from h5py or netCDF4 ends a whole dict at the first redistribution | stops | fixed |
| [5631](5631-one-map-ends-a-whole-dict.md) | A constant that one map takes from a package gets the whole dict refused at a redistribution | stops | fixed |
| [5632](5632-reopened-output-loses-its-static-arrays.md) | The engine forgets its static arrays when a code closes its output and appends to it | stops | fixed |
| [5633](5633-equal-readers-with-einsum-are-refused.md) | Two readers of a stream that run the same script are refused if its map has an einsum | stops | fixed |
| [5634](5634-another-dask-fails-after-a-redistribution.md) | With another release of Dask on the analyst's side, a dict's plainest scan fails after a redistribution | lost | fixed |
| [5635](5635-lower-particles-shrink-a-higher-alerts-buffer.md) | With buffer_bytes, a lower job's particles make a higher alert skip steps | promise | fixed |
| [5641](5641-run-without-an-analysis-ends-its-readers.md) | `watch` ends, and tables raise KeyError, at a run that lacks one of a recipe's analyses | stops | fixed |
| [5642](5642-watch-misses-a-later-runs-alert.md) | `watch --on-alert` silently misses an alert that a recipe has only from a later run on | lost | fixed |
| [5643](5643-run-without-a-step-hides-rows-for-good.md) | A run that puts no step turns recorded rows into `missed` ones, and `--adopt` does not bring them back | hole | fixed |
| [5644](5644-plan-misjudges-restored-states.md) | `plan --keep` says that a state starts afresh, but the restart goes on from it | promise | fixed |
| [5645](5645-stop-under-a-paused-recorder-exits-well.md) | A recorder exits 0 after `tailrace stop`, although a whole run is not recorded | promise | fixed |
| [5671](5671-average-starts-afresh-under-its-old-since.md) | An average starts afresh in silence, if the restart's time passes over a run whose clock is ahead | wrong | fixed |
| [5681](5681-decimals-traps-stay-behind.md) | The traps of `decimal` do not reach the workers | promise | fixed |
| [5682](5682-two-deaths-of-a-helper-end-a-job.md) | Two deaths of a helper process at a redistribution end a job, with its states | lost | fixed |
| [5691](5691-selection-of-many-particles-fails.md) | A selection among many particles fails every accepted step | lost | fixed |
| [5692](5692-svd-in-map-fails-at-the-planned-limit.md) | An SVD in map fails every step at the planned limit | lost | fixed |
| [5693](5693-isin-with-a-large-table-fails.md) | np.isin with a table of millions fails every step at the planned limit | lost | fixed |
| [5694](5694-restored-state-takes-a-worker-over-its-limit.md) | A restored state takes a worker over its planned limit | promise | fixed |
| [5695](5695-frequent-saves-fill-the-workers.md) | Frequent saves fill the workers, which then kill their executors | promise | fixed |
| [5711](5711-second-stop-replaces-a-regular-output.md) | Through the engine, two stops between the same outputs put an irregular output in a regular one's place | wrong | fixed |
| [5712](5712-early-signal-loses-a-regular-output.md) | Through the engine, a signal soon after a restart loses the last regular output before it | lost | fixed |
| [5713](5713-one-mark-a-job-passes-for-none.md) | A chain with one checkpoint in each batch job starts afresh beside an earlier simulation | lost | fixed |
| [5714](5714-first-try-pushes-the-true-state-out.md) | With `time=`, three runs that forget `first_step` now push the true state out, if a short try came before it | lost | fixed |
| [5715](5715-spin-up-pushes-a-member-out.md) | A named member of a scan of four loses its state to the spin-up | lost | fixed |
| [5716](5716-binary-time-steps-reset-a-rollback.md) | A rollback's own restart starts afresh, if the time steps are powers of two | lost | fixed |
| [5717](5717-mistyped-step-leaves-a-rival.md) | After a run with a mistyped `first_step` that puts no step, a later restart with a gap starts afresh | lost | fixed |
| [5718](5718-watch-acts-on-an-old-alert.md) | `watch --start -1 --on-alert` runs its command for an alert of two runs ago | wrong | fixed |
| [5719](5719-watch-drops-a-named-alert.md) | `watch --analysis u --analysis v` drops `v` for good, if a replacement's first run lacks it | lost | fixed |
| [5720](5720-stop-hides-a-new-alert.md) | `watch --on-alert` exits 0 without a new analysis' alert, if the cluster is stopped soon after a short run | lost | fixed |
| [5721](5721-short-restart-drops-its-regular-output.md) | Through the engine, a restart with one regular output loses it, if outputs lie off the multiples | lost | fixed |
| [5731](5731-shared-seeded-call-counts-a-step-twice.md) | With no fault, a function that draws and remembers its steps counts one twice (from the fix of 5523; works in f548b603 and b4ebbfcf) | wrong | fixed |
| [5732](5732-seeded-probes-differ-between-analyses.md) | Probes that are picked once with a seed differ between analyses, and change at a move (from the fix of 5522; works in f548b603 and b4ebbfcf) | wrong | fixed |
| [5733](5733-seeded-warm-start-fails-every-step.md) | A solver with a seeded first guess and a warm start fails every step of its second call (from the fix of 5522; works in f548b603 and b4ebbfcf) | stops | fixed |
| [5734](5734-second-try-loses-the-last-step.md) | After a corrected put, a rank's last step is lost if another rank is over 30 s behind (from the fix of 5424; rare; works in f548b603 and b4ebbfcf) | lost | fixed |
| [5735](5735-truncated-series-of-netcdf4-gives-zeros.md) | evaluate reads on beyond the end of a truncated file of netCDF4.MFDataset (4819 again, with the fix of 5625) | wrong | fixed |
| [5736](5736-series-of-netcdf4-gets-wrong-times.md) | A variable of netCDF4.MFDataset gets step numbers for its times, and a whole one the first file's origin (rest of 5625) | wrong | fixed |
| [5737](5737-nan-to-num-with-a-zero-is-refused.md) | map refuses np.nan_to_num(a / b, 0), and no upgrade step says so (the cost of 5626; works in f548b603 and b4ebbfcf) | stops | fixed |
| [5738](5738-slice-of-noisy-blocks-has-other-noise.md) | A slice of noisy blocks has other noise than the whole, if their arrays lie on different ranks (rest of 5523; rare) | wrong | fixed |
| [5751](5751-touched-table-fails-every-later-leg.md) | A touch, a chmod or a hard link of a module's table fails every later leg | lost | fixed |
| [5752](5752-open-npz-changes-a-leg.md) | A redistribution still takes up an edited .npz that a module reads at its import | wrong | fixed |
| [5753](5753-sum-over-lagged-blocks-leaves-steps-out.md) | A state behind a lag that is summed over the blocks loses a step at each redistribution | hole | fixed |
| [5754](5754-picked-blocks-mix-on-slabs.md) | A state or a lag of picked blocks still mixes decompositions if the new blocks are slabs | wrong | fixed |
| [5755](5755-zipped-shards-stop-at-a-redistribution.md) | Zipped shards still stop at the first redistribution if their reader keeps up | stops | fixed |
| [5756](5756-isin-with-many-labels-skips-steps.md) | np.isin with a large unsorted table of labels is 30 times slower, and steps are skipped | hole | fixed |
| [5757](5757-large-module-slows-each-submit.md) | Each submit takes ten seconds if a module of import_on_workers has a large dict | promise | fixed |
| [5758](5758-scan-over-a-set-fails-after-a-redistribution.md) | A dict's scan over a set of names fails after a redistribution | lost | fixed |
| [5759](5759-svd-that-fitted-is-refused.md) | An SVD in map that used to fit its workers is now refused | stops | fixed |
| [5781](5781-slice-of-an-opened-file-keeps-its-changes.md) | A slice of open_dataset that a function changes in place stays changed for later steps (from the fix of 5628; works in f548b603 and b4ebbfcf) | wrong | fixed |
| [5782](5782-zarr-array-loses-its-name.md) | A read-only Zarr array has no name in a function's copy (from the fix of 5628; works in f548b603 and b4ebbfcf) | wrong | fixed |
| [5783](5783-engine-lends-statics-to-another-simulation.md) | The engine gives a process' second simulation the first one's static mask (from the fix of 5632; works in f548b603 and b4ebbfcf) | wrong | fixed |
| [5784](5784-engine-keeps-statics-of-other-blocks.md) | A simulation that puts all its arrays anew on other blocks is aborted for an overlap (from the fix of 5632; works in f548b603 and b4ebbfcf) | stops | fixed |
| [5785](5785-opened-patterns-end-a-dict-at-a-redistribution.md) | A dict with 20 small operands from open_dataset ends at a redistribution, with its states (from the fix of 5627; works in f548b603 and b4ebbfcf) | lost | fixed |
| [5786](5786-zarr-operand-resets-a-saved-state.md) | A saved state with a Zarr operand starts afresh, if an earlier call names that array too (from the fix of 5628; works in f548b603 and b4ebbfcf) | lost | fixed |
| [5787](5787-quantity-loses-its-system-of-units.md) | A Pint constant of a cgs registry gives SI base units on the workers (rest of 5402; no regression) | wrong | fixed |
| [5788](5788-default-quantity-is-moved-to-another-registry.md) | A pint.Quantity in a state fails every step, if the function also names a registry of its own (from the fix of 5402; rare; works in f548b603 and b4ebbfcf) | stops | fixed |
| [5789](5789-closed-dataset-is-locked-again.md) | Workers open and lock a closed netCDF file whose variables no function reads, so the simulation cannot append to it (from the fix of 5628; works in f548b603 and b4ebbfcf) | stops | fixed |
| [5801](5801-abandoned-clock-replaces-the-average.md) | An abandoned restart that went on from a stray time costs the corrected restart its whole average | lost | fixed |
| [5802](5802-furthest-member-takes-all-places.md) | A member of a scan of three loses its state, since the member that is ahead takes all places | lost | fixed |
| [5803](5803-spin-up-pushes-an-unnamed-member-out.md) | An unnamed member of a scan of four still loses its state to the spin-up | lost | fixed |
| [5804](5804-mistyped-run-with-a-step-leaves-a-rival.md) | After a run with a mistyped `first_step` that puts one step, a later restart with a gap starts afresh | lost | fixed |
| [5805](5805-stray-time-pushes-a-member-out.md) | A named member of a scan of four loses its average, if the last member ends with a stray time | lost | fixed |
| [5806](5806-leap-of-a-mistaken-run-passes-for-a-time-step.md) | A restart silently follows a run with a mistaken `first_step`, though its time lies ten steps before that run's | wrong | fixed |
| [5821](5821-merged-span-carries-a-checkpoint-too-far.md) | A merged span carries an old checkpoint's state over steps that it lacks | wrong | fixed |
| [5831](5831-engine-lends-statics-to-another-appended-output.md) | The engine still gives a second simulation the first one's static mask, if the program always appends | wrong | fixed |
| [5832](5832-scan-with-objects-as-keys-fails.md) | A dict's scan whose output has objects as keys fails after a redistribution | lost | fixed |
| [5833](5833-table-moved-into-place-changes-a-leg.md) | A redistribution takes up a module's table that was renamed into place, or its removal | wrong | fixed |
| [5834](5834-engine-keeps-a-part-of-a-static-array.md) | A simulation that appends after balancing only some ranks dies of a gap in a static array that nobody reads | stops | fixed |
| [5835](5835-chmod-fails-a-module-with-a-cache.md) | A chmod of a module's table still fails a dict's later legs if the module has a cache | lost | fixed |
| [5836](5836-map-changes-behind-a-base-class.md) | A dict's map still changes its meaning at a redistribution, through a base class's variable | wrong | fixed |
| [5837](5837-table-in-a-helper-slows-each-map.md) | Each map takes seconds to build if a helper module has a large table | promise | fixed |
| [5838](5838-window-of-blocks-mixes-decompositions.md) | A window of each block's values still mixes decompositions | wrong | fixed |
| [5839](5839-long-job-is-forgotten-as-it-ends.md) | A long job is forgotten as soon as it ends: its results stop silently at the first leg, and a killed run counts as closed | lost | fixed |
| [5840](5840-timed-function-fails-after-a-redistribution.md) | A dict's map that times itself and its blocks with one class fails after a redistribution | lost | fixed |
| [6001](6001-stale-contract-after-a-cut.md) | One healed cut loses accepted steps | lost | fixed |
| [6002](6002-kept-state-loses-a-short-leg.md) | A kept state loses steps after a short leg | lost | fixed |
| [6003](6003-run-without-a-step-is-a-rollback.md) | A run without a step is still a rollback | lost | fixed |
| [6004](6004-waiting-run-hides-results.md) | A simulation of another name hides all rows | lost | fixed |
| [6005](6005-sigterm-saves-nothing.md) | The recorder saves nothing on SIGTERM | lost | fixed |
| [6006](6006-early-redistribution-hides-a-time.md) | A restart that redistributes early follows the mistaken run | wrong | fixed |
| [6007](6007-scan-members-mix.md) | A member of a scan goes on from another's average | wrong | fixed |
| [6008](6008-a-function-silently-begins-again.md) | A tracker in `apply` silently begins again | wrong | fixed |
| [6009](6009-two-launches-of-one-name-are-spliced.md) | Two launches of one name are spliced | wrong | fixed |
| [6010](6010-retry-with-the-wall-clock-mixes-steps.md) | A refused put that is tried again with the wall clock's time mixes later steps | wrong | fixed |
| [6011](6011-crash-takes-up-an-edited-table.md) | After a crash, a module of `import_on_workers` silently reads its edited table | wrong | fixed |
| [6012](6012-flux-under-mpiexec-splices-two-jobs.md) | Two Flux jobs are spliced if `mpiexec` started Flux | wrong | fixed |
| [6013](6013-group-takes-step-numbers-for-times.md) | `evaluate` on a file's group takes step numbers for times | wrong | fixed |
| [6014](6014-moving-plane-keeps-its-place.md) | A plane of a moving field is shown at one place on every step | wrong | fixed |
| [6015](6015-banner-misleads.md) | The banner is green while a job is refused, and red for an old firing | wrong | fixed |
| [6016](6016-hopping-windows-never-meet-again.md) | Two hopping windows never meet again | stops | fixed |
| [6017](6017-function-inside-a-scans-initial.md) | A function inside a tuple of a scan's `initial` fails every step | stops | fixed |
| [6018](6018-openssl-of-the-system-and-of-conda.md) | A C code with the system's HDF5 cannot open a bridge from a conda Python | stops | fixed, if `cryptography` comes from its wheel |
| [6019](6019-fips-mode.md) | Nothing connects on a machine in FIPS mode | stops | fixed |
| [6020](6020-flooded-link-causes-a-failover.md) | A flooded link causes a false failover | stops | fixed |
| [6022](6022-replacement-waits-after-a-loss-of-power.md) | After a whole cluster has lost power, its replacement waits for a person | stops | fixed |
| [6023](6023-advice-that-gives-wrong-averages.md) | The refusal of `sel(time=)` gives advice that spoils an average | promise | fixed |
| [6024](6024-nfs-hides-a-new-contact-file.md) | NFS hides a new contact file | promise | fixed |
| [6025](6025-memory-high-is-ignored.md) | A control group's `memory.high` is ignored | promise | fixed |
| [6027](6027-dashboard-details.md) | The dashboard goes blank when zoomed on a moving window, and has wrong labels | promise | fixed |
| [6200](6200-new-submission-learns-late-of-changes.md) | A new submission says only at its first change that a function began again | wrong | fixed |
| [6220](6220-skipped-results-change-their-leg.md) | Old `skipped` results name another leg when they are read again | wrong | fixed |
| [6240](6240-open.md) | After a step without waiting, `wait_for_analysis` does not wait for a higher recipe | promise | fixed |
| [6241](6241-replacement-drops-a-partial-state.md) | A replacement just after a redistribution drops a partial state | lost | fixed |
| [6242](6242-two-results-for-a-step.md) | A replacement reports steps as skipped that the old job has served | wrong | fixed |
| [6280](6280-abandoned-request-comes-late.md) | A request that was given up takes effect after a later one | wrong | fixed |
| [6281](6281-executors-keep-their-results.md) | Executors keep the results that they have packed | promise | fixed |
| [6300](6300-trial-fills-a-memo-that-is-an-argument.md) | A trial call fills a memo that is passed as an argument | wrong | fixed |
| [6301](6301-elementwise-noise-that-no-trial-shows.md) | Elementwise noise that no trial shows is drawn again | wrong | fixed |
| [6302](6302-tally-inside-a-cache.md) | A tally or a generator inside a `functools.cache` is not watched | wrong | fixed |
| [6303](6303-node-of-a-datatree-takes-step-numbers.md) | A node of xarray's DataTree takes step numbers for times | wrong | fixed |
| [6320](6320-threads-get-several-launch-ids.md) | Threads of one process get several launch ids | stops | fixed |
| [6322](6322-rival-ranks-are-not-told-what-to-set.md) | Rival ranks are not told what to set | promise | fixed |
| [6323](6323-output-before-the-first-is-regular.md) | An output before `FirstOutput` counts as regular | wrong | fixed |
| [6340](6340-a-leg-starts-before-the-pins-of-the-last.md) | An analysis without state gives values from two versions of an imported file | wrong | fixed |
| [6341](6341-a-recipes-lazy-array-reads-another-file.md) | A recipe's lazy array gives numbers that no version of its file has | wrong | fixed |
| [6342](6342-an-operand-is-read-again-in-each-leg.md) | An operand that reads a file by itself is read again in each leg | wrong | fixed |
| [6343](6343-an-edit-shows-through-an-open-file.md) | An edit shows through a file that an import has kept open | wrong | fixed |
| [6360](6360-a-legs-id-names-no-run.md) | A later leg's id names no run | promise | fixed |
| [6361](6361-rows-are-hidden-in-silence.md) | A recipe without states has its rows hidden in silence | promise | fixed |
| [6400](6400-sigterm-never-ends-a-busy-recorder.md) | SIGTERM never ends a recorder whose checkpoints come faster than its saves | stops | fixed |
| [6401](6401-recorder-outside-the-allocation-saves-nothing.md) | A recorder outside the allocation does not save when the workers get SIGTERM | lost | fixed |
| [6402](6402-growing-capture-is-lost-at-the-time-limit.md) | A capture that still lacks later steps is lost at the time limit | lost | fixed |
| [6403](6403-watch-ends-at-an-early-replacement.md) | `watch` ends if its recipe is replaced before it has had a run | stops | fixed |
| [6440](6440-comment-added-while-the-program-runs.md) | A comment that is added while the analyst's program runs starts states afresh | promise | fixed |
| [6460](6460-a-loaded-zarr-dataset-is-refused-as-lazy.md) | A recipe with a loaded Zarr dataset is told to load it | promise | fixed |
| [6461](6461-a-librarys-own-notes-count-as-a-change.md) | A function that only reads is said to have changed its variables | promise | fixed |
| [6480](6480-a-recorder-ends-on-a-look-from-before-its-signal.md) | A recorder ends on a look at the cluster from before its signal | lost | fixed |
| [6520](6520-relieved-worker-seems-recovered.md) | A relieved worker's slow link seems to have recovered | promise | fixed |
| [6600](6600-order-of-a-slice-follows-other-jobs.md) | Another job can change the last bit of a sum, if the array is in neither C nor Fortran order | promise | fixed |
| [6640](6640-rank-moves-to-and-fro-for-ever.md) | The scheduler moves one rank to and fro for ever | stops | fixed |
| [6641](6641-cancelled-replacement-leaves-the-old-dict.md) | Cancelling a dict's replacement before it starts leaves the old dict running | promise | fixed |
| [6642](6642-close-declines-a-lower-offer.md) | A close declines a lower job's offer that every rank had voted for | promise | fixed |
| [6660](6660-a-member-has-another-launchs-parameters.md) | A member's results carry the parameters of another launch | wrong | fixed |
| [6661](6661-a-parameter-keeps-a-member-waiting.md) | A parameter that is not UTF-8 keeps a member waiting for ever | stops | fixed |
| [6662](6662-a-member-that-rolled-back-keeps-its-place.md) | A member that has rolled back keeps its place for ever | stops | fixed |
| [6680](6680-sums-take-longer-than-the-copy.md) | Sums on a rank take up to 2.5 times as long as the copy that they replace | promise | fixed |
| [6700](6700-a-rank-that-hangs-with-the-gil-is-never-silent.md) | A rank that hangs with the GIL never counts as silent | promise | fixed |
| [6701](6701-a-damaged-grant-stalls-a-link.md) | A damaged grant stalls a rank's bulk link | promise | fixed |
| [6720](6720-a-joined-step-goes-back-to-its-old-price.md) | A step that a new job has joined goes back to its old price | promise | fixed |
| [6721](6721-busy-workers-are-evicted-one-after-another.md) | Busy workers are evicted one after another | stops | fixed |
| [6722](6722-ranks-leave-a-busy-primary.md) | Ranks leave a primary that is only busy | stops | fixed |
| [6740](6740-dropped-legs-make-a-second-candidate.md) | A restart starts afresh, since a crashed run's old legs were dropped | promise | fixed |
| [6760](6760-a-single-element-is-read-before-it-lands.md) | A single element is read before it has landed | wrong | fixed |
| [6761](6761-compiling-executors-pass-the-planned-limit.md) | Executors that compile pass the planned limit | promise | fixed |
| [6820](6820-waiting-analysis-blamed-for-a-hang.md) | An analysis that waited for workers is blamed for a hang | promise | fixed |
| [6825](6825-retiring-without-a-stand-in-drops-results.md) | Simulated workers without a stand-in retire with a finished job's results | lost | fixed |
| [6830](6830-waking-worker-is-evicted-by-an-old-count.md) | A worker that wakes is evicted for the pulses that it missed before | promise | fixed |
| [6835](6835-a-scheduler-that-was-cut-off-ends-a-stream.md) | A scheduler that was cut off takes a stream's reader for gone | promise | fixed |
| [6836](6836-an-invariant-counts-a-finished-pipeline.md) | The invariant of priorities counts a pipeline that has finished its run | promise | fixed |
| [6837](6837-the-judge-expects-a-wait-for-a-joining-recipe.md) | The judge expects ranks to wait for a recipe that joins their run | promise | fixed |
| [6940](6940-half-voted-invitation-holds-a-leg.md) | An invitation across a redistribution holds the next leg up for good | stops | fixed |
| [6960](6960-a-rank-ticks-while-its-mail-lies-unread.md) | A rank ticks while its mail lies unread | stops | fixed |
| [6980](6980-one-slow-step-moves-work-for-ever.md) | One slow step after each move calls for the next move | stops | fixed |
| [6981](6981-a-forfeited-state-counts-as-dropped.md) | After five faults, the simulator says that workers dropped the last copies of a forfeited state | promise | fixed |
| [7020](7020-stopping-scheduler-warns-of-a-lost-link.md) | A scheduler that is being stopped warns that a worker has lost a link | promise | fixed |
| [7060](7060-an-invited-recipe-holds-a-leg.md) | A recipe that cannot start holds the next leg up for 30 s | promise | fixed |
| [7080](7080-polling-a-receipt-takes-five-seconds.md) | Polling a receipt takes five seconds | promise | fixed |
| [7100](7100-two-roundings-of-one-function.md) | A sum is NaN or infinite where NumPy's and 0.7.0's are finite | wrong | fixed |
| [7101](7101-shared-sine-changes-a-sum.md) | Another reduction changes the last bits of a sum | promise | fixed |
| [7120](7120-alert-of-a-new-run-is-not-told.md) | An alert that fires or fails from a new run's first step is not told, if it did so as the last run ended | promise | fixed |
| [7121](7121-notify-exits-0-after-a-refusal.md) | `submit --notify` without `--keep` exits with 0 after a run for which its recipe was refused | promise | fixed |
| [7122](7122-cluster-is-lost-untold.md) | `--notify` says nothing of a run whose cluster is replaced, given up or stopped with its pool | promise | fixed |
| [7140](7140-others-may-write-the-kept-recipes.md) | A new cluster runs kept recipes that another user may have written | hole | fixed |
| [7141](7141-recorder-outlives-a-run-on-a-new-cluster.md) | A recorder never ends if the simulation closes just as its cluster is replaced | stops | fixed |
| [7160](7160-one-late-worker-holds-up-calm-ones.md) | One worker that stays late holds up the calm ones | stops | fixed |
| [7161](7161-the-stopwatch-misses-a-wait-for-a-core.md) | The checker's stopwatch misses a put's wait for a core | promise | fixed |
| [7180](7180-pickled-particles-do-not-load.md) | A `Particles` that 0.7.0 has pickled no longer loads | promise | fixed |
| [7181](7181-the-status-keeps-an-old-refusal.md) | `tailrace status` says that a job is refused, long after a corrected one has taken its place | promise | fixed |
| [7182](7182-missed-rows-of-a-leg-name-a-restart.md) | The missed rows of an old leg are put down to a restart that never happened | promise | fixed |
| [7200](7200-late-alert-skips-accepted-steps.md) | A late alert skips accepted steps after it has begun, if the ranks are cut off | promise | fixed |
| [7230](7230-grants-starve-behind-anothers-queue.md) | Grants starve a worker whose path has another's queue | promise | fixed |
| [7340](7340-a-declined-offer-leaves-its-tile-off-the-books.md) | A declined offer leaves its tile off the books | promise | fixed |
| [7410](7410-a-running-recipe-begins-with-a-skip.md) | A recipe that ranks no longer wait for is `running`, and then begins with a skip | promise | fixed |
| [7412](7412-the-generator-gives-up-on-an-unconfirmed-submit.md) | The generator's analysts give up on a submit that a lost scheduler had listed | promise | fixed |
| [7450](7450-plan-passes-static-arrays-that-the-bridge-refuses.md) | `plan` passes static arrays that the bridge refuses | stops | fixed |
| [7500](7500-a-thinned-alert-delays-elements.md) | An alert that reads every n-th step delays the other analyses | speed | fixed |
| [7501](7501-lower-summaries-delay-a-higher-job.md) | A slow lower job that reads only summaries delays a higher job | promise | fixed |
