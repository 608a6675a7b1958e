# Index of the bugs

This page is generated. [The README](README.md) explains it.

## Open: 49

| Number | Bug | Harm |
|---|---|---|
| [116](116-accepted-after-cancel.md) | Steps are accepted for a job that has been cancelled | promise |
| [213](213-truncated-pca-after-a-noisy-start.md) | The truncated PCA is short after a noisy start | wrong |
| [512](512-put-on-a-busy-core.md) | `put` overruns on a core that it shares with many busy processes | promise |
| [2143](2143-sibling-memo-resets-an-older-state.md) | A trial that fills a shared `nonlocal` memo resets an older state | lost |
| [2964](2964-missed-turn-delays-a-new-job.md) | A new job can start two steps late beside a solver that holds the GIL | promise |
| [3525](3525-a-job-after-an-alert-starts-four-steps-late.md) | A job that is submitted after an alert misses the run's first four steps | promise |
| [3529](3529-a-firewall-gets-a-living-run-aborted.md) | A firewall that answers with resets gets a living run aborted | stops |
| [4527](4527-open.md) | A job that crashes each scheduler is never set aside | stops |
| [4528](4528-open.md) | With no scheduler, close leaves steps undelivered | stops |
| [4531](4531-alert-waits-for-its-old-results.md) | Alert waits for its old results | promise |
| [4613](4613-workers-use-other-settings.md) | Workers use other settings | wrong |
| [7320](7320-a-waiting-put-needs-the-gil-back.md) | A put that waits needs the GIL back from a thread without a core | promise |
| [7460](7460-a-deep-foreign-queue-crowds-a-worker-out.md) | Another program's deep queue crowds a worker out | promise |
| [7531](7531-a-lone-busy-worker-that-keeps-up-loses-its-work.md) | A worker that alone is busy loses its work although it keeps up | promise |
| [8014](8014-undecided-restart-hides-rows-unsaid.md) | An undecided restart of a recipe without states hides rows, and no result says why | promise |
| [8018](8018-a-false-elementwise-passes-the-sample.md) | A false `elementwise=True` passes the sample | wrong |
| [8023](8023-cancel-before-the-replacement-starts.md) | A cancel of the old job before its replacement has started leaves steps out | promise |
| [8024](8024-large-lag-warms-up-in-each-leg.md) | A large lag or window warms up again at each redistribution | promise |
| [8025](8025-late-recipe-may-skip-after-a-cut.md) | A late recipe of the top priority may still skip accepted steps after a cut | promise |
| [8026](8026-job-found-during-a-takeover-is-called-gone.md) | A job that is found by its name as the scheduler changes is called gone | stops |
| [8030](8030-calm-workers-wait-for-a-starved-majority.md) | If most workers are starved, the calm ones wait for them | stops |
| [8034](8034-slow-summaries-delay-elements.md) | A slow reader of summaries delays other jobs' elements | promise |
| [8039](8039-long-analysis-delays-its-engine.md) | A long built-in analysis delays its neighbours for its first two steps | promise |
| [8041](8041-lower-job-holds-every-thread.md) | Under a limit on threads, a lower job can keep a higher one's executor from loading | stops |
| [8043](8043-deadline-misses-a-head-start.md) | A deadline does not count a head start's time | promise |
| [8045](8045-full-load-was-never-carried.md) | The brief's full load was never carried | promise |
| [8953](8953-sharded-jax-array-is-gathered.md) | A JAX array on several devices is gathered whole in every `put` | promise |
| [8957](8957-fortran-component-is-copied-whole.md) | gfortran copies a component of an array of a derived type whole | stops |
| [9602](9602-state-may-not-share-a-factory.md) | A state is refused for the factory of its `defaultdict` | stops |
| [10203](10203-new-workers-get-ranks-while-cold.md) | New workers get ranks before they have loaded the jobs | stops |
| [10552](10552-a-rank-that-holds-the-gil-notices-a-cut-late.md) | A rank whose solver holds the GIL notices a cut late | stops |
| [10603](10603-a-middle-job-still-skips-for-a-flood.md) | A job between the top one and a flood still skips a few steps | promise |
| [11002](11002-watch-reorders-across-a-replacement.md) | `watch` mixes a slow alert's steps with its replacement's, and tells one firing twice | promise |
| [11004](11004-legs-starve-a-long-step.md) | A lower job never finishes a step that takes longer than a leg | stops |
| [11008](11008-an-alert-on-a-spectrum-stays-quiet.md) | An alert on a spectrum stays quiet for good once the time step changes | untold |
| [11009](11009-a-lasting-firing-is-told-again.md) | A `submit --keep --notify` that is run again tells of a firing a second time | promise |
| [11011](11011-an-end-while-the-recorder-is-dead-is-untold.md) | A `submit --keep --notify` that is run again does not tell of a run that ended in between | untold |
| [11051](11051-strided-slice-overruns-put.md) | An admitted slice with strides overruns every `put` | promise |
| [11207](11207-a-gap-takes-in-skipped-first-legs.md) | The gap before a restart also names the steps of its skipped first legs | promise |
| [11250](11250-a-job-cancelled-as-it-starts-keeps-a-member-finished.md) | A kept job that is cancelled as it starts keeps its member `finished` | promise |
| [11400](11400-a-rack-with-the-slurm-scripts-node-loses-steps.md) | The loss of a rack with a Slurm job's first node can lose accepted steps | lost |
| [11401](11401-a-fallback-is-taken-for-a-module-that-was-not-copied.md) | A function takes its fallback for a module that was not copied | wrong |
| [11404](11404-a-put-waits-for-queued-kernels.md) | A put of arrays on a GPU waits for the queued kernels | promise |
| [11405](11405-a-hang-delays-the-next-leg.md) | An analysis that has just begun to hang delays its job's next leg | stops |
| [11406](11406-a-second-hung-machine-costs-90-seconds.md) | A second machine on which tasks hang costs 90 s | stops |
| [11407](11407-a-failover-waits-for-a-stalled-file-system.md) | A failover waits for as long as the contact file's file system is stalled | stops |
| [11501](11501-a-lower-jobs-last-skip-is-missed.md) | After SIGTERM, a lower job's row for the last accepted step may say `missed` | promise |
| [11502](11502-a-benchmark-run-failed-its-check.md) | One run of the main benchmark failed its check of the answers | wrong |
| [11552](11552-a-firing-during-a-handover-is-not-told.md) | A watch that begins just after a replacement misses the old job's last firings | untold |

## Partly fixed: 63

| Number | Bug | Harm |
|---|---|---|
| [127](127-dead-ranks-unseen-after-swap.md) | A dead simulation goes unnoticed if its workers are retired | stops |
| [128](128-gil-failover-late.md) | A failover is sometimes four steps late for a solver that holds the GIL | stops |
| [212](212-sketch-error-too-low.md) | A sketch is off with an `error` of 1e-6, and its new points are far off | wrong |
| [503](503-working-out-a-cut-blocks-the-rank.md) | Working out a cut blocks the rank's thread | stops |
| [507](507-peek-doubles-a-ranks-memory.md) | A peek doubles a rank's memory | stops |
| [515](515-hung-job-blocks-the-next-run.md) | A hung or slow job holds the next run back | stops |
| [517](517-hung-analyses-starve-a-healthy-one.md) | Several hung analyses starve a healthy one | stops |
| [705](705-tests-that-fail-now-and-then.md) | Tests that fail by chance | promise |
| [881](881-earlier-exit-handler.md) | An exit handler from before `tailrace_open` finds its bridge closed | promise |
| [982](982-lower-job-benches-workers.md) | A lower job's missing module keeps workers from the higher jobs | promise |
| [1366](1366-installed-setting-is-ignored.md) | A changed number in an installed package is still ignored | wrong |
| [1455](1455-tie-sends-a-generator.md) | An unchanged generator goes along with a setting | wrong |
| [1646](1646-scans-of-one-version-exchange-states.md) | Two scans of one version exchange their states | wrong |
| [3222](3222-a-step-is-accepted-for-nobody.md) | A step is accepted for a new job that then starts after it | promise |
| [3522](3522-close-waits-for-a-paused-rank.md) | After a failover, `close` waits for a paused rank | promise |
| [4129](4129-uneven-redistribution-stops-a-job.md) | Uneven redistribution stops a job | stops |
| [4139](4139-skipped-steps-after-the-last-redistribution-vanish.md) | Skipped steps after the last redistribution vanish | promise |
| [4521](4521-nobody-goes-on-unattended.md) | Nobody goes on unattended | stops |
| [4533](4533-open.md) | A large job that starts costs a higher alert steps | promise |
| [4534](4534-open.md) | A job that starts slowly in a leg skips steps | promise |
| [5233](5233-converted-file-loses-its-valid-range.md) | Missing values are data after `astype` or `where` on a file's dataset | wrong |
| [5301](5301-some-records-grow-with-each-leg.md) | `states.json`, the log's folder and the placement grow with the legs | promise |
| [5526](5526-burst-of-particles-is-skipped.md) | With buffer_bytes set, every burst of particles is skipped on an idle cluster | promise |
| [5528](5528-two-hung-readers-blind-an-alert.md) | A second hung analysis of particles is never suspended, and its equals skip every step | stops |
| [6021](6021-many-small-jobs-delay-an-alert.md) | A hundred small jobs delay an alert | stops |
| [6022](6022-replacement-waits-after-a-loss-of-power.md) | After a whole cluster has lost power, its replacement waits for a person | stops |
| [6026](6026-redistributions-grow-slower.md) | Redistributions grow slower with many recorded analyses | promise |
| [6321](6321-simulations-inherit-one-launch.md) | Simulations that inherit one launcher's id are spliced | wrong |
| [7461](7461-a-starved-machine-is-excused-as-it-returns.md) | A starved machine is excused during the repair that its own return begins | stops |
| [7481](7481-window-never-fills-on-a-slow-link.md) | A window or a spectrum never fills on a link that is too slow | promise |
| [8002](8002-early-signal-to-the-recorder.md) | A recorder that gets SIGTERM before the workers leaves too early | lost |
| [8003](8003-time-limit-loses-a-backlog.md) | At a time limit a backlog or a growing capture is lost | lost |
| [8005](8005-ranks-with-particles-hand-in-no-step.md) | Ranks that declare particles hand a new cluster no held step | promise |
| [8009](8009-a-stall-loses-checkpoints.md) | An analysis that stalls and catches up leaves a marked checkpoint unsaved | lost |
| [8010](8010-a-restart-takes-a-state-that-only-looks-like-its-own.md) | A restart without `follows` takes a state that only looks like its own | wrong |
| [8011](8011-a-state-of-blocks-mixes-two-decompositions.md) | A state behind values for each block mixes two decompositions | wrong |
| [8013](8013-a-clock-goes-back-in-skipped-steps.md) | A clock that goes back only in steps that an average is not given | wrong |
| [8016](8016-halves-of-two-simulations-mix.md) | Halves of two simulations mix in one process, or behind containers | wrong |
| [8017](8017-what-an-import-read-changes-silently.md) | What an import has read changes silently | wrong |
| [8029](8029-hung-mount-ends-all-saves.md) | One worker's hung mount silently ends all saves | stops |
| [8038](8038-the-latest-results-of-no-declared-size-are-dropped.md) | The latest results of no declared size are dropped | lost |
| [8044](8044-early-stall-waits-out-the-quiet-time.md) | `--notify` tells of an early stall only after the quiet time | promise |
| [8303](8303-peek-takes-another-analysis-average.md) | A peek takes another analysis' average | wrong |
| [8304](8304-wait-for-analysis-is-true-for-nobody.md) | `wait_for_analysis` is true for steps that no job gets | promise |
| [8306](8306-transposed-lazy-operand.md) | A transposed lazy operand fails every step from a redistribution on | stops |
| [8505](8505-cut-off-machine-is-given-members.md) | A pool's machine that is cut off, but reaches the folder, is given new members | stops |
| [8606](8606-engine-ends-for-a-single-value.md) | A single value that is put only once ends the whole live output | stops |
| [8610](8610-engine-interleaves-two-unnamed-outputs.md) | Two IOs with one address are interleaved into one run | wrong |
| [8611](8611-engine-ignores-a-new-first-step.md) | `FirstStep` is ignored for a process' second run | wrong |
| [8613](8613-replay-refuses-a-constant-of-bytes.md) | One constant record of `int8` makes `replay` refuse a whole series | stops |
| [8701](8701-slow-link-evicts-living-workers.md) | One slow link evicts living workers, and silences the top alert | stops |
| [8704](8704-new-rack-sets-off-false-evictions.md) | Adding a rack of workers sets off false detours and evictions | stops |
| [8901](8901-marker-in-a-state-loses-its-identity.md) | `state is UNSET` is silently false | wrong |
| [8954](8954-give-up-discards-steps-that-the-ranks-held.md) | `give-up` discards steps that only the ranks held | lost |
| [9002](9002-a-cut-off-cluster-deposes-its-replacement.md) | A cluster that is cut off takes the lead back from its replacement | stops |
| [9105](9105-rooms-for-particles-exceed-the-worker.md) | The third priority that reads particles is refused on any worker | stops |
| [9401](9401-old-state-goes-on-on-a-single-block.md) | An earlier release's state behind values for each block goes on on a single block | wrong |
| [10200](10200-slow-ranks-set-off-a-run-of-detours.md) | A slow machine of ranks sets off a run of detours | stops |
| [10351](10351-a-job-between-skips-for-a-lower-flood.md) | A job between the top one and a flood skips for the flood's sake | promise |
| [10700](10700-full-cores-crowd-the-ranks-onto-few-workers.md) | On full cores, the ranks crowd onto ever fewer workers | stops |
| [11300](11300-errors-of-skewed-series-cover-too-seldom.md) | Two errors cover the mean of a skewed series too seldom | wrong |
| [11402](11402-some-reads-are-not-observed.md) | A state goes on although a file that it read unobserved has changed | wrong |
| [11403](11403-unwritten-cells-in-hdf5-are-zeros.md) | Unwritten cells of an openPMD series in HDF5 are read as 0 | wrong |

## Fixed: 1430

| Number | Bug | Harm |
|---|---|---|
| [101](101-returned-worker-drops-last-copy.md) | A returned worker drops the last copy | lost |
| [102](102-draining-steps-lose-second-copy.md) | A draining job's steps lose their second copy | lost |
| [103](103-next-run-loses-hung-steps.md) | A waiting simulation costs a hung analysis its steps | lost |
| [104](104-unequal-memory-one-machine.md) | Unequal memory keeps both copies on one machine | lost |
| [105](105-benched-machine.md) | A machine stays benched long after its cut has healed | lost |
| [106](106-healthy-with-one-copy.md) | The status is healthy while data has one copy | lost |
| [107](107-sigterm-cut-short.md) | SIGTERM's handover is cut off after 30 s | lost |
| [108](108-sigterm-without-scheduler.md) | Without a scheduler, SIGTERM hands nothing over | lost |
| [109](109-sigterm-between-runs.md) | Between runs, SIGTERM does not wait for a paused taker | lost |
| [110](110-slow-clock-scheduler.md) | A scheduler with a slow clock shares its predecessor's epochs | lost |
| [111](111-frozen-machine-erases-campaign.md) | A frozen machine's replacement wipes the healthy workers | lost |
| [112](112-refusals-from-a-firewall.md) | A firewall's refusals make living workers pass for dead | lost |
| [113](113-undialled-ranks-taken-for-moved.md) | Ranks that have yet to dial are taken to have moved on | lost |
| [114](114-suspended-analysis-loses-steps.md) | A suspended analysis loses steps with no fault | lost |
| [115](115-accepted-step-skipped.md) | After two takeovers, an accepted step is published as skipped | lost |
| [117](117-old-worker-erases-new-recipe.md) | An old worker erases a new cluster's recipe | lost |
| [118](118-recompiled-recipe-keeps-its-id.md) | A recipe that is compiled again mixes two programs | wrong |
| [119](119-two-simulations-in-one-run.md) | Two simulations are spliced into one run | wrong |
| [120](120-workers-stay-with-replaced-scheduler.md) | Workers stay with a scheduler that has been replaced | stops |
| [121](121-replaced-scheduler-never-stands-down.md) | A replaced scheduler keeps idle clients and waiting ranks | stops |
| [122](122-healed-fault-blocks-next-run.md) | A healed fault makes a second one block the next run | stops |
| [123](123-cut-scheduler-aborts-run.md) | A cut of the scheduler's machine aborts a living run | stops |
| [124](124-silent-bulk-link.md) | A silent bulk link stops all results | stops |
| [125](125-silent-scheduler-link-blocks-submit.md) | A silent link to one worker blocks every submit | stops |
| [126](126-dead-run-offered-in-takeover.md) | A dead run's arrays are given out during a takeover | stops |
| [129](129-healthy-workers-evicted.md) | Healthy workers are evicted, and results stop for long | stops |
| [130](130-receipts-pending-for-good.md) | Receipts stay pending though their steps are published | promise |
| [131](131-removed-contact-file-keeps-jobs.md) | Removing the contact file does not empty the cluster | promise |
| [132](132-blip-makes-new-worker-exit.md) | A short cut makes a new worker exit | promise |
| [133](133-admitted-steps-wait-for-scheduler.md) | Without the scheduler, only one admitted step is analysed | promise |
| [134](134-failover-traffic-grows.md) | After a long absence, the scheduler hears from every rank | promise |
| [201](201-pca-error-depends-on-the-processor.md) | A PCA's `error` is too low, and depends on the processor | wrong |
| [202](202-sketch-scrambles-weights.md) | A sketch gives weights to the wrong cells | wrong |
| [203](203-weighted-pca-loses-small-features.md) | A weighted PCA loses small float32 features | wrong |
| [204](204-derivative-of-a-scan-after-a-failed-step.md) | The derivative of a scan is twice too large after a failed step | wrong |
| [205](205-derivative-of-a-work-array.md) | The derivative of a function that returns a work array is 0 | wrong |
| [206](206-lag-of-noise-is-drawn-again.md) | A lag of noise is drawn again | wrong |
| [207](207-peek-mixes-two-lags.md) | A peek mixes its own lag with the job's state | wrong |
| [208](208-maximum-of-a-tiny-product.md) | The maximum of a tiny product is 0 | wrong |
| [209](209-feeding-arithmetic-stays-float32.md) | The arithmetic that feeds a mean stays float32 | wrong |
| [210](210-sketch-modes-of-a-decayed-field.md) | A sketch's modes vanish once the field has decayed | wrong |
| [211](211-pod-dies-of-cells-without-weight.md) | Huge values under a weight of 0 end a POD | wrong |
| [214](214-apply-binds-variables-late.md) | `apply` in a loop uses the last threshold | wrong |
| [215](215-map-blocks-binds-options-late.md) | `map_blocks` sees later changes to a container | wrong |
| [216](216-alert-index-after-a-roll.md) | After a roll and an integer index, an alert names the wrong cell | wrong |
| [217](217-sel-slice-ends-are-rounded.md) | The ends of a `sel` slice are rounded to float32 | wrong |
| [218](218-differs-from-numpy.md) | Four values differ from NumPy's or from the true ones | wrong |
| [219](219-unnoticed-mistakes.md) | Mistakes pass as `ok` | wrong |
| [220](220-clock-goes-back.md) | A clock that goes back disturbs other states | wrong |
| [221](221-windows-never-meet-after-a-skip.md) | Two hopping windows never meet again after a skip | stops |
| [222](222-broadcast-to-fails-every-step.md) | `np.broadcast_to` followed by arithmetic fails every step | stops |
| [223](223-bits-depend-on-other-jobs.md) | A sum's last bits depend on what other analyses read | promise |
| [301](301-worker-group-dies-of-the-warning.md) | Slurm's warning kills every worker | lost |
| [302](302-replace-ends-recording.md) | A replacement ends the recording | lost |
| [303](303-forgotten-first-step-thins-true-states.md) | A forgotten first step thins out the true states | lost |
| [304](304-one-value-stops-recorder.md) | One odd value stops the recorder | lost |
| [305](305-hung-analysis-stops-recording.md) | A hung analysis stops the recording of later runs | lost |
| [306](306-edit-drops-a-step-from-a-state.md) | An edit that keeps a state drops its lags | lost |
| [307](307-large-lags-lost-at-a-restart.md) | A restart drops a step from a state whose lags are large | lost |
| [308](308-hung-recipe-leaves-steps-out.md) | An analysis that hangs before its checkpoint leaves steps out | lost |
| [309](309-other-campaigns-state.md) | A directory goes on from another campaign's state | wrong |
| [310](310-abandoned-run-comes-back.md) | One kill brings an abandoned run back | wrong |
| [311](311-refused-rollback-forgotten.md) | A rollback whose recipe is refused is forgotten | wrong |
| [312](312-forgotten-first-step-without-state.md) | Without a state, a mistaken run's rows stay | wrong |
| [313](313-restart-follows-mistaken-run.md) | A restart follows the mistaken run | wrong |
| [314](314-mistaken-run-erases-state.md) | A mistaken run's checkpoint erases a true state in memory | lost |
| [315](315-helper-edit-ignored.md) | A rerun of `submit --keep` ignores an edited helper | wrong |
| [316](316-helper-edit-mixes-at-failover.md) | A helper that is edited during a run enters the state | wrong |
| [317](317-environment-through-a-helper.md) | An environment variable that a small function reads is missed | wrong |
| [318](318-definitions-mixed.md) | States are mixed after a change to a file, an installed helper or the blocks | wrong |
| [319](319-state-loses-its-array-class.md) | A subclass of `ndarray` comes back as a plain array | wrong |
| [320](320-values-recorded-wrongly.md) | Recordings change values | wrong |
| [321](321-fields-overwrite-each-other.md) | Keys overwrite each other in tables and recordings | lost |
| [322](322-keep-with-tilde.md) | States under a path with a tilde are never resumed | lost |
| [323](323-backup-redirects-resume.md) | A backup makes the cluster forget the kept directory | lost |
| [324](324-backup-not-on-disk.md) | Copied states are not synced | lost |
| [325](325-recording-after-power-loss.md) | A recording does not survive a loss of power | lost |
| [326](326-results-never-recorded.md) | Results of accepted steps never reach the recording | lost |
| [327](327-capture-dropped-on-full-disk.md) | A capture is given up after a minute of a full disk | lost |
| [328](328-other-jobs-evict-a-recipes-runs.md) | Other jobs push out a living recipe's earlier runs | lost |
| [329](329-state-lost-after-an-upgrade.md) | An upgrade of NumPy or Python starts states afresh | lost |
| [330](330-dataclass-on-python-314.md) | From Python 3.14 on, a dataclass resets a state on every cluster | lost |
| [331](331-sliced-state-of-format-1.md) | A sliced state of 0.4.0 starts afresh on other ranks | lost |
| [332](332-sliced-state-reset-by-a-threshold.md) | A threshold resets a sliced state once the ranks have changed | lost |
| [333](333-old-checkpoint-after-256-runs.md) | After 256 runs, older checkpoints no longer serve | lost |
| [334](334-missing-folder-stops-saves.md) | One missing folder stops every save | stops |
| [335](335-recorder-hangs-on-read-only-disk.md) | The recorder hangs after a read-only disk | stops |
| [336](336-recorder-killed-while-submitting.md) | A recorder that is killed as it submits cannot be run again | stops |
| [337](337-refusal-ends-until-cancelled.md) | A refused run ends `--until cancelled` | stops |
| [338](338-moved-while-recording.md) | A directory that is renamed is made anew, unreadable | stops |
| [339](339-slurm-twins-both-give-way.md) | Two batch jobs that start together both give way | stops |
| [340](340-late-recipe-leaves-no-rows.md) | Steps before a late recorder have no row | promise |
| [341](341-neighbours-not-sent.md) | Some modules of the recipe's folder are not sent | promise |
| [342](342-units-with-since.md) | Units with "since" keep xarray from opening a store | promise |
| [343](343-format-1-since.md) | A state of format 1 claims steps that its analysis left out | promise |
| [401](401-imports-from-the-current-folder.md) | Workers run files from their current folder | hole |
| [402](402-proof-names-no-peer.md) | A proof of the token is good at any process | hole |
| [403](403-dashboard-keeps-revoked-token.md) | A dashboard keeps a token that was replaced | hole |
| [404](404-recipe-kills-every-scheduler.md) | One recipe kills every scheduler | stops |
| [405](405-stopped-jobs-fill-workers.md) | The programs of stopped jobs fill the workers | lost |
| [406](406-results-outside-the-plan.md) | Results on their way are outside the plan | stops |
| [407](407-static-arrays-unplanned.md) | Each job's copy of a static array is outside the plan | stops |
| [408](408-machine-loss-overfills.md) | The loss of a machine overfills the other workers | stops |
| [409](409-nan-time-hangs-readers.md) | A NaN time hangs every reader of a large result | stops |
| [410](410-long-reasons-bar-results.md) | Long error messages make all results unreadable | stops |
| [411](411-removed-folder-stops-executors.md) | A worker starts no process once a folder is removed | stops |
| [412](412-children-ignore-sigterm.md) | An analysis' children ignore SIGTERM | stops |
| [413](413-forked-child-answers-for-executor.md) | A forked child goes on as a second executor | stops |
| [414](414-leak-fails-every-later-step.md) | A leak fails every later step | stops |
| [415](415-executor-keeps-first-limit.md) | An executor keeps its first memory limit | stops |
| [416](416-large-stack-limit.md) | A large `ulimit -s` gets every job refused | stops |
| [417](417-oserror-drops-actions.md) | An `OSError` drops the rest of a store's actions | stops |
| [418](418-msgspec-019.md) | Older results cannot be read with msgspec 0.19 | stops |
| [419](419-another-dask.md) | A job from another Dask is refused with an internal error | stops |
| [420](420-children-escape.md) | An analysis' children escape the limit, and outlive their job | promise |
| [421](421-deadline-not-the-steps.md) | `deadline` counts one stretch of work, and not the step | promise |
| [422](422-local-cluster-outlives-owner.md) | A `LocalCluster` outlives a process that has forked | promise |
| [501](501-many-boxes-stall-put.md) | Many boxes stall `put` | stops |
| [502](502-jobs-cut-each-other-up.md) | Jobs that are cheap alone cut each other into thousands of boxes | stops |
| [504](504-hung-low-job-stops-top-alert.md) | A hung job of a lower priority stops the top alert | stops |
| [505](505-lower-job-kills-higher-executor.md) | A lower job's memory gets a higher job's executor killed | lost |
| [506](506-close-waits-for-a-halted-cluster.md) | `close` holds the simulation for 600 s while nothing can move | stops |
| [508](508-static-copy-for-each-job.md) | A rank keeps a copy of its static arrays for each job | stops |
| [509](509-long-list-overruns-put.md) | A long list overruns `put` | promise |
| [510](510-transposed-view-overruns-put.md) | A transposed view overruns `put` | promise |
| [511](511-put-after-a-fork.md) | `put` is slow after a `fork` | promise |
| [513](513-close-in-a-signal-handler.md) | `close` in a signal handler deadlocks | stops |
| [514](514-closed-standard-streams.md) | A rank without standard streams is aborted | stops |
| [516](516-peek-blocks-the-next-run.md) | A peek at a hung job blocks the next run | stops |
| [518](518-long-window-backlog-starves-alert.md) | A hung job with a long window slows a higher priority | promise |
| [519](519-failover-lifts-a-suspension.md) | A failover lifts a suspension | promise |
| [520](520-lower-job-shrinks-window.md) | A lower job shrinks the top job's window | promise |
| [521](521-lower-priority-holds-back-higher.md) | A lower priority holds a higher one back in three more ways | promise |
| [522](522-nbytes-understates.md) | `nbytes` understates what is sent | promise |
| [601](601-steering-goes-back.md) | A replaced job's backlog overwrites newer steering values | wrong |
| [602](602-aborted-is-empty.md) | `job.aborted` is empty after an aborted run | wrong |
| [603](603-green-banner-during-replace.md) | The banner is green while a job that is being replaced fires | wrong |
| [604](604-metrics-of-the-replaced-job.md) | The metrics keep the values of a replaced job | wrong |
| [605](605-set-up-counts-as-a-step.md) | A run's set-up counts as its usual step time | wrong |
| [606](606-ring-on-the-wrong-cell.md) | An alert's ring is on the wrong cell | wrong |
| [607](607-local-place-shown-as-global.md) | A place within a slice is shown as if it were global | wrong |
| [608](608-wrong-capture-saved.md) | The line to copy saves another capture | wrong |
| [609](609-live-page-keeps-superseded-steps.md) | The live page keeps steps that a restart has superseded | wrong |
| [610](610-live-page-keeps-the-mistaken-run.md) | After a forgotten `first_step`, the live page keeps the mistaken run | wrong |
| [611](611-thinned-csv.md) | A saved CSV passes thinned extremes off as the data | wrong |
| [612](612-counts-without-workers.md) | The counts fall to zero while no worker answers | wrong |
| [613](613-recording-mixes-forms.md) | The page of a recording mixes units, slices and shapes | wrong |
| [614](614-table-rounds-integers.md) | `to_xarray` rounds large integers | wrong |
| [615](615-watch-ends-at-replace.md) | `watch` ends silently when its job is replaced | stops |
| [616](616-table-so-far-waits.md) | A table of the results so far waits for an earlier run | stops |
| [617](617-capture-ignores-timeout.md) | A capture's `read` and `save` ignore their timeout | stops |
| [618](618-failed-put-discards-staged.md) | A failed `tailrace_put` discards the staged arrays | promise |
| [619](619-infinite-timeout.md) | An infinite timeout raises `OverflowError` | promise |
| [620](620-numpy-string-as-name.md) | A NumPy string as a name raises the encoder's error | promise |
| [701](701-judge-allows-a-long-put.md) | The judge allows `put` 0.45 s | promise |
| [702](702-no-rule-for-promise-6.md) | The judge has no rule for promise 6 | promise |
| [703](703-judge-stops-looking.md) | The judge stops looking after a loss or missed results | promise |
| [704](704-simulator-excuses.md) | The simulator excuses too much, and draws too little | promise |
| [706](706-documents-disagree.md) | The documents disagree, and promise less than the design | promise |
| [806](806-timeouts-ignored-without-scheduler.md) | `array`, `peek` and a recipe's `results` ignore their timeout without the scheduler | promise |
| [807](807-capture-leaves-out-warmup-steps.md) | A capture leaves out the steps on which its condition is `warmup` | wrong |
| [808](808-table-mislabels-earlier-runs.md) | A recipe's `to_xarray` gives earlier runs the latest run's labels | wrong |
| [809](809-negative-start-within-one-run.md) | A recipe's negative `start` counts back within the latest run alone | promise |
| [810](810-staged-buffer-is-not-copied.md) | `tailrace_stage` does not copy a lent buffer | wrong |
| [811](811-field-of-an-alert-pairs-by-position.md) | Beside a field of an alert, named axes pair by position | wrong |
| [812](812-loading-rewinds-the-analysts-class.md) | `evaluate`, or reading a result, rewinds the analyst's own class | wrong |
| [813](813-changed-module-setting-is-ignored.md) | A variable that was set in the analyst's own module is ignored | wrong |
| [814](814-library-partials-bind-late.md) | An array inside a NumPy-only callable is read at `submit` | wrong |
| [820](820-degraded-for-a-dead-machine.md) | The status stays `degraded` for a machine that is known to be dead | promise |
| [830](830-drained-worker-unheard.md) | The cluster waits for the silent standby of a worker that has handed over | stops |
| [831](831-stale-reason-after-a-suspension.md) | A skip names an analysis that has just been suspended | promise |
| [840](840-epochs-hide-a-dead-rank.md) | Epochs in quick succession hide a dead rank | stops |
| [850](850-draining-steps-crowd-few-workers.md) | A draining job's steps crowd onto a few workers | stops |
| [851](851-new-job-costs-an-alert-a-step.md) | A new job with large pieces can cost an alert one step | promise |
| [852](852-promised-steps-outlast-the-run.md) | Steps that never come take the room of a second copy at `close` | promise |
| [860](860-rollback-with-unloadable-recipe.md) | A rollback is forgotten if the recipe's file does not load | wrong |
| [861](861-zarr-bypasses-the-fence.md) | Zarr's synchronous writes bypass the recorder's fence | promise |
| [862](862-state-claims-steps-past-its-run.md) | A state claims steps past its run's end | wrong |
| [870](870-lag-of-another-array-after-an-edit.md) | After an edit, a lag holds another array's value | wrong |
| [871](871-scan-beside-a-sparse-array.md) | A scan that meets an `every=N` array sums only every Nth step | wrong |
| [872](872-coordinates-pair-by-position.md) | Coordinates pair by position with a flipped array, or with each other | wrong |
| [873](873-numpy-calls-inside-map.md) | Some NumPy calls inside `map` give other numbers than NumPy's | wrong |
| [874](874-derivative-after-a-stray-time.md) | After a stray time, a derivative takes its slope against that time | wrong |
| [880](880-error-in-the-ranks-thread.md) | An error in the rank's thread hangs `close` | stops |
| [882](882-static-piece-not-offered-again.md) | A job's static piece is not offered in a new epoch | stops |
| [890](890-name-means-the-replaced-job.md) | A name means the replaced job if that ends last | wrong |
| [901](901-unfit-joiners-fail-steps.md) | Two joiners without a module fail a job's accepted steps | lost |
| [902](902-refused-replacement-ends-the-recipe.md) | A refused replacement ends the recipe | lost |
| [903](903-ghost-rank-blocks-next-simulation.md) | A waiting rank that has lost power blocks later simulations | stops |
| [904](904-slow-step-never-ends-in-a-lasting-cut.md) | A slow step never ends while a cut lasts | stops |
| [905](905-sigterm-beside-unfit-workers.md) | SIGTERM beside workers that cannot load one job hands nothing over | lost |
| [906](906-cut-off-machine-publishes-alone.md) | A machine that is cut off publishes and confirms alone | wrong |
| [907](907-lasting-cut-benches-the-only-holder.md) | A lasting cut benches the worker with the only copies | stops |
| [908](908-stalled-log-stops-cluster.md) | A stalled log stops the cluster | stops |
| [931](931-enum-in-a-resumed-state.md) | A resumed state's objects belong to a second copy of their class | wrong |
| [932](932-object-state-keeps-old-methods.md) | With `version=`, an object state keeps its old methods | wrong |
| [933](933-back-on-standing-cluster.md) | A standing cluster brings an abandoned run back | wrong |
| [934](934-refused-replace-stops-saves.md) | After a refused replacement no state is saved | lost |
| [935](935-submit-replaces-unasked.md) | `submit` replaces a job unasked | lost |
| [936](936-other-store-in-directory.md) | Any Zarr store in the directory is taken for the recording's | lost |
| [937](937-slow-analysis-skips-saves.md) | A slow analysis' checkpoints are not saved | lost |
| [938](938-new-token-strands-ranks.md) | After `chmod 640`, a restart strands the ranks | stops |
| [939](939-client-ignores-fresh-cluster.md) | A client ignores a fresh cluster whose clock is behind | wrong |
| [940](940-folder-fsync-refused.md) | No state is saved where a folder cannot be synced | stops |
| [941](941-large-recipe-overfills-workers.md) | A recipe with a large constant overfills every worker | stops |
| [942](942-steering-fills-the-log.md) | An analysis that steers an array fills the scheduler's log | promise |
| [943](943-watch-after-refused-run.md) | `watch` ends with an old refusal | stops |
| [944](944-on-alert-runs-for-history.md) | `--on-alert` runs for old alerts | wrong |
| [945](945-two-schedulers-race.md) | Two schedulers race for one contact file | stops |
| [946](946-refused-before-workers-have-joined.md) | A recipe is refused for good before all workers have joined | lost |
| [947](947-kdtree-resets-a-state.md) | A `KDTree` resets a state in every batch job | lost |
| [948](948-new-version-takes-living-file.md) | A scheduler takes the file of a living one of another version | stops |
| [949](949-unloadable-value-stops-recorder.md) | A value that cannot be unpickled stops the recorder | lost |
| [950](950-recorder-exits-before-next-run.md) | The recorder exits before the next run | lost |
| [951](951-table-values-lose-their-labels.md) | pandas and xarray values lose their labels | wrong |
| [952](952-until-closed-ends-with-the-slice.md) | `--until closed` ends with the last analysed step | promise |
| [970](970-multiprocessing-child-exits-with-1.md) | A `multiprocessing` child of an analysis exits with status 1 | promise |
| [971](971-results-pile-up-without-scheduler.md) | Results pile up while the scheduler is away | promise |
| [980](980-unfit-worker-never-tried-again.md) | A worker that lacked a module is never tried again | promise |
| [981](981-unfit-worker-unheard.md) | The scheduler misses that a worker cannot load a job | stops |
| [1001](1001-edit-beside-a-window-erases-the-state.md) | An edit erases a state that stands beside a window | lost |
| [1002](1002-upgrade-loses-a-state-behind-a-twin.md) | The upgrade erases a state behind a window or lag of a product | lost |
| [1003](1003-upgrade-loses-a-widened-state.md) | The upgrade erases states that follow the maximum of a quotient | lost |
| [1004](1004-script-class-is-split.md) | Two functions get different copies of one class | wrong |
| [1005](1005-module-with-a-table-is-refused.md) | A module that fills a table is refused for a changed setting | stops |
| [1006](1006-copied-coordinates-pair-by-position.md) | A copy or a mask of the coordinates meets a flipped array by position | wrong |
| [1007](1007-jobs-need-several-times-the-memory.md) | Jobs need several times the memory that they did | stops |
| [1008](1008-time-average-of-a-product.md) | The time average of a float32 product is NaN or 0 | wrong |
| [1009](1009-slices-of-noise-are-drawn-apart.md) | Two slices of elementwise noise are drawn apart | wrong |
| [1010](1010-windows-never-meet-after-an-edit.md) | Two hopping windows never meet again after an edit | stops |
| [1021](1021-first-step-one-too-low.md) | A `first_step` that is one too low costs the state | lost |
| [1022](1022-comment-resets-a-state.md) | A comment resets a state whose function loads a file beside `__file__` | lost |
| [1023](1023-unread-file-resets-a-state.md) | A file that is never opened resets a state | lost |
| [1024](1024-package-data-not-found.md) | `importlib.resources` fails in the analyst's own package | stops |
| [1025](1025-blanks-fail-a-scan.md) | The blanks of a partial state fail a scan that checks for NaN | lost |
| [1026](1026-threshold-resets-an-upgraded-state.md) | A new threshold at the upgrade resets a float32 state | lost |
| [1027](1027-installed-helper-imported-late.md) | An edited installed helper is missed if a function imports it in its body | wrong |
| [1028](1028-mistake-with-a-successor.md) | A mistaken run wins once another has followed it | wrong |
| [1029](1029-subfolder-module-refused.md) | A helper in a plain subfolder is refused if it holds a lock | stops |
| [1030](1030-killed-mistake-is-final.md) | A wrong `first_step` that is killed before any checkpoint loses the state | lost |
| [1031](1031-flags-negate-wrongly.md) | `~fired` of a recording gives -1 and -2 | wrong |
| [1032](1032-same-inputs-reset-a-state.md) | A state starts afresh though nothing that it reads has changed | lost |
| [1041](1041-small-machine-stops-a-capture.md) | A small machine that joins stops a job with a capture | stops |
| [1042](1042-recalled-steps-not-offered-again.md) | A new job skips the steps that were recalled from a cancelled one | hole |
| [1043](1043-lost-machine-keeps-workers-from-stopping.md) | A lost machine keeps the other workers from stopping | stops |
| [1044](1044-copies-stay-together.md) | Both copies stay on one machine after the job that needed it has gone | lost |
| [1045](1045-sigterm-while-the-scheduler-restarts.md) | Retired workers do not wait for the next scheduler | lost |
| [1050](1050-small-machine-gets-waiting-states.md) | A small machine is sent states that it has no room for | promise |
| [1051](1051-skip-blames-a-lower-priority.md) | A skipped step's reason may name a job of a lower priority | promise |
| [1061](1061-probes-freeze-the-scheduler.md) | Probes freeze the scheduler at each plan | stops |
| [1062](1062-static-pieces-wait-for-the-gil.md) | Static pieces leave one a step if the solver holds the GIL | stops |
| [1063](1063-handler-puts-and-closes.md) | A signal handler that puts and then closes holds the rank | stops |
| [1064](1064-first-put-after-a-fork.md) | After a fork, the first put overruns on static arrays | promise |
| [1065](1065-small-loan-shares-the-piece.md) | One small loan makes `put` slow after a fork | promise |
| [1066](1066-metric-says-quiet-after-a-replace.md) | After a replace, the metrics say that a blind alert is quiet | wrong |
| [1067](1067-band-slows-transposed-views.md) | The band makes most transposed views slower | promise |
| [1068](1068-stack-of-fortran-arrays.md) | A stack of Fortran-ordered arrays overruns `put` | promise |
| [1081](1081-old-worker-erases-living-cluster.md) | A worker of an ended cluster erases a living one | lost |
| [1082](1082-removed-file-keeps-jobs-on-fixed-port.md) | With a fixed port and token, a removed contact file keeps the jobs | promise |
| [1083](1083-cut-off-half-publishes.md) | Half of the machines publish and confirm while they are cut off | wrong |
| [1084](1084-second-node-ends-loopback-cluster.md) | A scheduler on another node ends a cluster on loopback | stops |
| [1085](1085-old-contact-file-wipes-workers.md) | An old copy of the contact file wipes a living cluster | lost |
| [1086](1086-first-steps-lost-on-fixed-port.md) | A new cluster on the same port loses its first steps | lost |
| [1087](1087-older-scheduler-wipes-workers.md) | A scheduler of 0.5.0 makes newer workers erase their stores | lost |
| [1088](1088-lost-node-with-a-rank-stops-results.md) | Results wait after one of two nodes is lost with a rank | stops |
| [1101](1101-crash-fails-large-results.md) | After a crash, every step with a large result fails | lost |
| [1102](1102-small-joiner-stops-large-results.md) | A small worker joins, and every job stops | stops |
| [1103](1103-static-arrays-overfill-beside-draining-jobs.md) | Static arrays overfill the workers beside the jobs of earlier runs | promise |
| [1104](1104-deadline-counts-a-tick-for-each-stage.md) | A deadline fails steps that are well within it | lost |
| [1105](1105-child-mapping-a-file.md) | A file that a child maps counts as its memory | lost |
| [1106](1106-large-stack-frame-crashes.md) | Compiled code with a large automatic array crashes | lost |
| [1107](1107-large-results-skip.md) | A result of over 4 MiB caps a job at 20 steps a second | stops |
| [1108](1108-memory-error-makes-others-skip.md) | A job that always raises `MemoryError` makes its equals skip | stops |
| [1109](1109-joiner-on-second-machine-causes-skips.md) | A worker joins from a second machine, and a running job skips | stops |
| [1121](1121-pca-input-cut-to-float32.md) | A PCA's float64 input is cut to float32 | wrong |
| [1122](1122-upgrade-still-erases-pca-states.md) | The upgrade still erases PCA states | lost |
| [1123](1123-unchanged-class-is-split.md) | A class that the script never edits is still split in two | wrong |
| [1124](1124-clipped-maximum-exceeds-its-cap.md) | The maximum of a clipped quotient exceeds its own cap | wrong |
| [1125](1125-noise-sends-the-whole-block.md) | One probe of elementwise noise sends the whole block | promise |
| [1126](1126-nested-memo-is-refused.md) | A module with a nested memo is refused for a changed setting | stops |
| [1127](1127-upgrade-drops-steps-behind-a-lagged-maximum.md) | The upgrade drops steps behind the lag of a quotient's maximum | lost |
| [1128](1128-subfolder-helper-forgets-its-settings.md) | A helper in a plain subfolder loses what the recipe has set in it | wrong |
| [1129](1129-ini-file-mixes-definitions.md) | An edited file that `ConfigParser.read` reads does not reset a state | wrong |
| [1130](1130-traced-class-refuses-a-recipe.md) | A recipe is refused for a class that it uses only while it is traced | stops |
| [1131](1131-global-in-a-local-class.md) | A global variable that only the body of a local class uses is not sent | stops |
| [1132](1132-impossible-result-size.md) | A job that declares an impossible result size ends the scheduler | stops |
| [1133](1133-seeds-drop-a-committed-state.md) | Two seeds report that the last copy of a committed state is dropped | promise |
| [1134](1134-checker-reads-half-a-line.md) | The checker reads the second half of a line as a whole one | promise |
| [1141](1141-moved-link-overwrites-another-clusters-file.md) | A scheduler overwrites another cluster's contact file through a link | lost |
| [1142](1142-replaced-scheduler-wakes-during-a-restart.md) | A replaced scheduler wakes during a restart, and empties the new cluster | lost |
| [1143](1143-paused-worker-brings-old-jobs-back.md) | A paused worker brings the old jobs to an empty cluster | promise |
| [1144](1144-workers-with-an-address-keep-their-jobs.md) | Workers that were given `tcp://` keep their jobs when the file is removed | promise |
| [1161](1161-large-results-leave-one-copy.md) | A job with large results leaves every job one copy | lost |
| [1162](1162-late-jobs-wait-for-static-arrays.md) | Jobs that begin late skip steps while their static arrays are sent | promise |
| [1181](1181-dotted-import-is-refused.md) | A helper that is reached through its plain folder is not found | stops |
| [1182](1182-upgrade-loses-a-state-behind-a-memo.md) | An upgrade resets a state whose helper has a filled memo | lost |
| [1183](1183-helper-with-a-table-is-refused.md) | A recipe is refused for a helper's table that it never uses | stops |
| [1184](1184-setting-inside-analyses-is-ignored.md) | A helper's function misses a variable that `analyses` sets | wrong |
| [1185](1185-edited-file-revives-an-old-state.md) | An edited file sends a campaign back to a state of 0.5.0 | wrong |
| [1201](1201-unserved-run-hides-a-hang.md) | A run without a job hides a hang from the next | lost |
| [1202](1202-short-pauses-bench-a-machine.md) | Three short pauses bench a machine for long | lost |
| [1203](1203-copies-stay-together-between-runs.md) | Both copies stay on one machine between runs | lost |
| [1204](1204-stale-vote-loses-a-step.md) | A cancel makes another job lose accepted steps | lost |
| [1205](1205-hung-analysis-benches-a-machine.md) | Beside a hung analysis, short pauses still bench a machine | lost |
| [1221](1221-evaluate-leaves-warmup-out-of-a-capture.md) | `evaluate` leaves steps out of a capture | wrong |
| [1222](1222-alert-index-after-a-roll-and-a-function.md) | An alert names the wrong cell where a rolled array meets a function of itself | wrong |
| [1223](1223-profile-of-coordinates-on-the-last-axis.md) | A profile of the coordinates lands on the last axis | wrong |
| [1224](1224-field-of-an-alert-drops-coordinates.md) | Maths with a field of an alert drops the coordinates | wrong |
| [1225](1225-evaluate-truncates-packed-variables.md) | `evaluate` truncates a packed netCDF variable | wrong |
| [1226](1226-initial-runs-on-every-step.md) | A scan's initial function runs on every step | wrong |
| [1227](1227-metric-says-quiet-after-the-end.md) | The metrics call an alert quiet that has ended | wrong |
| [1228](1228-global-noise-in-map.md) | A draw from a global generator inside `map` is refused only in one spelling | wrong |
| [1229](1229-sums-that-still-overflow.md) | Sums of a float32 product still overflow | wrong |
| [1230](1230-window-used-twice-is-refused.md) | A window that two analyses use is refused | stops |
| [1231](1231-initial-fails-after-a-restart.md) | A resumed scan fails every step if its initial function cannot take a later one | stops |
| [1241](1241-wrong-first-step-thins-the-true-state.md) | A wrong `first_step` thins out the true state | lost |
| [1242](1242-sequel-forgets-its-rollback.md) | A rollback is forgotten with its first cluster | wrong |
| [1243](1243-absent-controller-holds-the-nodes.md) | A batch job idles until its time limit if Slurm's controller is away | stops |
| [1244](1244-a-copy-mixes-campaigns.md) | A directory and its copy become one campaign | wrong |
| [1245](1245-slow-analysis-thins-the-others.md) | Beside a slow analysis, thinning leaves few whole checkpoints | lost |
| [1246](1246-saved-without-a-state.md) | A checkpoint is called saved although a state is missing | promise |
| [1247](1247-restarted-recorder-exits-after-an-edit.md) | A restarted recorder exits if the recipe has been edited | lost |
| [1248](1248-sequel-takes-a-checkpoint-away.md) | A new cluster takes the last checkpoint away from a later rollback | lost |
| [1249](1249-recorder-not-restarted.md) | The recorder is not restarted after its node is lost | lost |
| [1271](1271-submodule-in-a-lambda.md) | A submodule that only a lambda uses is not imported | stops |
| [1272](1272-helper-exists-twice.md) | A helper beside the recipe exists twice, and one misses its settings | wrong |
| [1273](1273-second-trace-sees-the-first.md) | A recipe's second run starts from what its first has left in a helper | wrong |
| [1281](1281-shifted-coordinates-lose-their-axis.md) | Shifted coordinates lose their axis | wrong |
| [1282](1282-points-differ-from-xarray.md) | Points that DataArrays choose differ from xarray's | wrong |
| [1283](1283-function-gets-a-flipped-array-and-its-coordinates.md) | A function gets a flipped array beside coordinates that are not | wrong |
| [1284](1284-one-longer-step-is-taken-for-a-mistake.md) | A rollback by one longer step is taken for a mistake | wrong |
| [1291](1291-campaign-check-blames-an-unheard-step.md) | The simulated campaign's check rejects a true remark | promise |
| [1301](1301-uneven-backlog-overfills-a-worker.md) | An earlier run's uneven backlog overfills a worker | promise |
| [1302](1302-checker-misjudges-a-waking-analysis.md) | The checker takes an analysis that has just woken for a suspended one | promise |
| [1303](1303-cancel-after-a-failover-hides-results.md) | A cancel just after a failover hides the last results | lost |
| [1304](1304-lone-survivor-stops-a-job.md) | The last worker of a second machine stops a job | stops |
| [1311](1311-ended-executors-keep-pipes.md) | A worker keeps two files open for each executor that has ended | promise |
| [1321](1321-backups-take-the-executors-memory.md) | Backups take the memory of a healthy analysis | lost |
| [1322](1322-rank-waits-for-a-skipped-step.md) | A rank waits for a step that another has skipped | stops |
| [1323](1323-static-arrays-overfill-beside-a-backlog.md) | Static arrays overfill the workers beside a backlog of their own run | promise |
| [1324](1324-healthy-with-single-copies.md) | The status is healthy while pending steps have one copy | promise |
| [1341](1341-third-machine-stays-benched.md) | A healthy machine stays benched while the last one serves alone | lost |
| [1342](1342-late-death-ends-the-doubt.md) | A rank's later death lets a replaced scheduler publish | wrong |
| [1343](1343-comm-on-some-ranks-splits-a-simulation.md) | A simulation forms no run if only some ranks give `comm` | stops |
| [1344](1344-plain-comm-names-no-simulation.md) | Simulations with plain `MPI.Comm` objects are spliced | wrong |
| [1361](1361-setting-cuts-shared-memory.md) | A helper's variables no longer share their memory on the workers | wrong |
| [1362](1362-setting-copies-the-global-generator.md) | Two jobs draw the same noise | wrong |
| [1363](1363-sets-that-link-objects.md) | `apply` raises `RecursionError` for objects that are linked by sets | stops |
| [1364](1364-flag-without-its-set-up.md) | A flag arrives without the solver that it stands for | stops |
| [1365](1365-setting-in-an-unneeded-module.md) | A job is refused for a module that the workers never need | stops |
| [1367](1367-setting-taken-for-a-memo.md) | A helper's setting is missed though no function writes it | wrong |
| [1368](1368-large-table-slows-each-call.md) | A helper's large table slows the writing of each call | promise |
| [1369](1369-work-array-resets-a-state.md) | A trial call at a recipe's top resets its state | lost |
| [1370](1370-unread-constant-resets-a-state.md) | A constant that no function reads resets a state | lost |
| [1371](1371-cache-or-log-resets-a-state.md) | A cache or a log counts as a file that a function reads | lost |
| [1372](1372-logger-in-a-notebook-is-refused.md) | In a notebook, a function that uses a logger is refused | stops |
| [1381](1381-alert-index-beside-a-profile.md) | An alert's index is out of order beside a profile | wrong |
| [1382](1382-masked-assignment-in-map.md) | An assignment under a mask is refused inside `map` | stops |
| [1383](1383-alert-index-after-transpose-and-roll.md) | A roll puts the index of an alert on a reduced transpose out of order | wrong |
| [1384](1384-recorded-extreme-is-nan.md) | One tiny element makes a recorded profile NaN | wrong |
| [1385](1385-maximum-of-a-gradient-runs-out-of-memory.md) | The maximum of a gradient runs out of memory | stops |
| [1386](1386-reversed-assignment-in-map.md) | An assignment inside `map` mirrors the wrong axis | wrong |
| [1401](1401-empty-link-makes-a-guess-final.md) | A link that puts no step makes a wrong guess final | wrong |
| [1402](1402-rollback-taken-for-a-mistake.md) | A clock that stands still makes a rollback look like a mistake | wrong |
| [1403](1403-cancelled-suspended-link.md) | Cancelling a suspended link does not end its chain | promise |
| [1404](1404-deleted-copy-mixes-campaigns.md) | A copy that is deleted or moved still mixes two campaigns | wrong |
| [1405](1405-thinning-empties-a-stretch.md) | Thinning empties a stretch in which one analysis has no states | lost |
| [1406](1406-rollback-judged-by-the-abandoned-pace.md) | A rollback is judged by the pace of the steps that it abandons | wrong |
| [1407](1407-rollback-with-shorter-steps.md) | A rollback with shorter time steps is still doubted | wrong |
| [1421](1421-stalled-log-keeps-a-rank-from-exiting.md) | A stalled log keeps a rank from exiting | stops |
| [1451](1451-views-inside-one-setting.md) | Views inside one variable of a helper are cut | wrong |
| [1452](1452-copy-cuts-a-hidden-tie.md) | A copied variable loses a tie that no other variable shows | wrong |
| [1453](1453-set-up-through-another-name.md) | A trial call breaks a helper that sets itself up through another name | stops |
| [1454](1454-trial-call-still-resets-a-state.md) | A trial call at a recipe's top can still reset its state | lost |
| [1456](1456-tee-silences-the-bridge.md) | A rank says nothing if standard error has no descriptor | promise |
| [1457](1457-setting-beside-a-work-array.md) | A setting is ignored if it lies in one table with a work array | wrong |
| [1471](1471-third-machine-stops-every-job.md) | A lone worker on a third machine stops every job | stops |
| [1472](1472-benched-beside-a-small-machine.md) | A healthy machine stays benched beside one that is too small for the copies | lost |
| [1473](1473-executors-start-beside-idle-buffers.md) | New executors start beside a cancelled job's idle buffers | promise |
| [1491](1491-mask-as-the-whole-key.md) | An assignment under a lone mask inside `map` writes one block only | wrong |
| [1492](1492-merged-field-cannot-be-edited.md) | An edit to a field that is read across widths of floats is dropped | wrong |
| [1493](1493-alert-index-across-ranks.md) | An alert's index is wrong where arrays of different rank meet | wrong |
| [1494](1494-old-copy-hides-a-new-worker.md) | Workers leave with the only state if one has an old copy of the contact file | lost |
| [1521](1521-two-cut-workers-alternate.md) | Two workers that are cut off take turns on the bench without end | stops |
| [1522](1522-healthy-workers-benched-for-two-cut-ones.md) | Healthy workers are benched if two others are cut off together | stops |
| [1601](1601-peek-borrows-a-replaced-jobs-state.md) | A peek borrows the state of a job that has been replaced | wrong |
| [1602](1602-replacement-after-a-cancelled-backlog.md) | A replacement leaves steps out unnoticed, if the old job is cancelled | wrong |
| [1603](1603-replacement-of-an-analysis-that-had-ended.md) | A replacement goes on from an analysis that ended long before, and says nothing | wrong |
| [1604](1604-interrupted-replacement-retires-the-recipe.md) | An interrupted replacement retires the recipe | lost |
| [1605](1605-old-placement-after-a-restart.md) | A call that waits out a scheduler's restart goes by old news | wrong |
| [1606](1606-unfit-joiner-refuses-a-recipe.md) | A joiner without a module gets a running recipe refused for every later run | stops |
| [1607](1607-hung-job-outlives-cancel.md) | A replaced recipe's hung job outlives `cancel` | promise |
| [1608](1608-lower-recipe-omits-a-runs-first-steps.md) | Beside an alert, a recipe omits the first steps of every run | lost |
| [1621](1621-empty-chunks-inside-map.md) | Inside `map`, a selection gives NaN if some rank has no part in it | wrong |
| [1622](1622-argmax-method-depends-on-the-ranks.md) | Inside `map`, the method `argmax` gives a tie to the first rank | wrong |
| [1623](1623-more-numpy-calls-inside-map-differ.md) | Five more NumPy calls inside `map` give other numbers | wrong |
| [1624](1624-joined-coordinates-land-on-the-last-axis.md) | Joined coordinates land on the last axis | wrong |
| [1625](1625-banner-green-beside-an-alert-in-a-dict.md) | The banner is green while an alert in a dict fires | wrong |
| [1626](1626-hot-cell-on-a-profile-is-thinned-away.md) | A hot cell on a profile is thinned away | wrong |
| [1627](1627-stencil-takes-last-terms-coordinates.md) | A stencil takes the coordinates of its last term | wrong |
| [1628](1628-alert-on-a-stencil-names-another-cell.md) | An alert on a stencil names a neighbour of the cell | wrong |
| [1629](1629-json-abridges-labelled-arrays.md) | The JSON of `watch` abridges a DataArray or a Series | promise |
| [1630](1630-buffer-after-a-failed-open.md) | After a failed open, `tailrace_wants` leads to a NULL buffer | stops |
| [1631](1631-multiprocessing-rank-is-not-closed.md) | A rank that `multiprocessing` has forked is not closed as it ends | promise |
| [1632](1632-alert-between-two-probes.md) | An alert on two distant slices names a cell between them | wrong |
| [1633](1633-count-of-a-selection-is-still-nan.md) | `np.shape` of a selection is still NaN inside `map` | wrong |
| [1634](1634-negative-curve-is-drawn-as-positive.md) | A curve that turns negative is drawn as positive | wrong |
| [1635](1635-write-through-a-view-inside-map.md) | A write through a view inside `map` is dropped |  |
| [1636](1636-scan-from-zero-rounds-uint64.md) | A scan of uint64 from a plain 0 is rounded | wrong |
| [1637](1637-delay-line-of-four-is-refused.md) | A scan that keeps four steps is refused | promise |
| [1638](1638-negative-history-is-drawn-as-positive.md) | A curve's history still draws negative values as positive | wrong |
| [1639](1639-hot-cell-in-a-volume-is-missing.md) | A hot cell is missing from a volume's extremes | wrong |
| [1641](1641-sliced-lag-on-other-ranks.md) | A restart on other ranks drops a step behind a sliced `map` of a lag | lost |
| [1642](1642-given-up-ranks-take-the-campaign-back.md) | Ranks that were given up take the campaign back | wrong |
| [1643](1643-hard-linked-backup-shares-shards.md) | Going on in a backup of hard links overwrites the original | lost |
| [1644](1644-restored-copy-does-not-undo-a-rollback.md) | A restored copy does not undo a rollback on a standing cluster | wrong |
| [1645](1645-one-failed-read-costs-a-batch-job.md) | One failed read costs a whole batch job | lost |
| [1647](1647-padded-state-reset-by-an-edit.md) | An edit resets a sliced state that has once been on other ranks | lost |
| [1648](1648-dead-states-take-the-room.md) | The states of edited analyses take the others' room | lost |
| [1649](1649-dict-state-goes-by-position.md) | The items of a scan's state are exchanged at a restart | wrong |
| [1650](1650-trial-from-time-zero-is-followed.md) | A restart follows a trial that began at time 0 | wrong |
| [1651](1651-halo-of-a-partial-state.md) | A sliced state behind a halo is lost on fewer ranks | lost |
| [1652](1652-killed-scheduler-stays-down.md) | The Slurm script does not restart a killed scheduler | lost |
| [1653](1653-save-trusts-a-deleted-folder.md) | A save trusts a folder that has been deleted | lost |
| [1654](1654-workers-keep-links-of-an-old-token.md) | Workers keep links that were proved with a replaced token | hole |
| [1655](1655-recorder-takes-absence-for-final.md) | The recorder takes its job's absence for final | lost |
| [1656](1656-last-save-gives-up.md) | The recorder gives up its last save after a minute | promise |
| [1657](1657-edit-reads-a-partial-states-blanks.md) | An edit goes on from elements that a partial state never had | wrong |
| [1661](1661-full-collection-in-put.md) | A full garbage collection falls into `put` | promise |
| [1662](1662-lower-recipe-costs-the-second-step.md) | A lower recipe that is being compiled costs an alert a run's second step | promise |
| [1682](1682-last-placement-of-a-dying-machine.md) | A dying machine's last placement forfeits what the other still holds | lost |
| [1691](1691-excluded-ending-picks-the-logs.md) | The ending that a function leaves out picks the files of its definition | lost |
| [1701](1701-smaller-joiner-takes-a-backlog.md) | A smaller worker that joins is overfilled by a backlog | promise |
| [1711](1711-capture-given-up-while-the-cluster-is-away.md) | The recorder gives a capture up while the cluster is away | lost |
| [1721](1721-backup-taken-for-an-undone-rollback.md) | A backup is taken for an undone rollback | lost |
| [1722](1722-recorder-ends-while-the-scheduler-is-away.md) | A job waits for a recorder that was stopped while the scheduler was away | stops |
| [1723](1723-new-clock-leads-back-to-a-trial.md) | A clock that starts again leads back to a trial | wrong |
| [1724](1724-restart-with-another-array.md) | Given-up ranks take the campaign back if the restart has another array | wrong |
| [1725](1725-carried-slope-after-a-stray-time.md) | A carried derivative takes its slope against a stray time | wrong |
| [1726](1726-replacement-of-a-waiting-analysis.md) | A replacement leaves out the steps that wait for a recorder | lost |
| [1727](1727-dead-recorder-holds-back-a-higher-priority.md) | A lower job's dead recorder holds back a higher priority | promise |
| [1728](1728-another-job-ends-the-recorders-wait.md) | Another job ends the recorder's wait for its workers | lost |
| [1741](1741-waiting-statics-starve-an-alert.md) | A job that waits for its static arrays starves an alert | promise |
| [1742](1742-side-without-ranks-goes-on.md) | The side of a cut that no rank reaches goes on | stops |
| [1743](1743-benched-for-good-after-a-flapping-cut.md) | A worker stays benched after a cut that comes and goes | stops |
| [1744](1744-equal-newcomer-starves-an-alert.md) | A new job without room starves an alert of its priority | promise |
| [1761](1761-six-more-calls-inside-map-differ.md) | Six more NumPy spellings inside `map` give other numbers | wrong |
| [1762](1762-exit-statuses-that-mislead.md) | Two exit statuses mislead | wrong |
| [1763](1763-large-integer-beside-a-float.md) | A table rounds a large integer in a tuple that also holds a float | wrong |
| [1771](1771-ordinary-loops-inside-map-are-refused.md) | An ordinary loop inside `map` is refused | stops |
| [1772](1772-child-closes-its-bridge-too-early.md) | A child of `multiprocessing` closes its bridge under its solver's thread | stops |
| [1773](1773-table-taken-for-a-work-array.md) | A table that begins as zeros is taken for a work array | wrong |
| [1774](1774-option-taken-for-a-flag.md) | An option is taken for a memo if a function could complete it | wrong |
| [1775](1775-rebound-array-set-in-place.md) | An array is set in place though the analyst has replaced it | wrong |
| [1776](1776-flag-behind-an-unfollowed-name.md) | A flag arrives without its solver if its holder cannot be followed | stops |
| [1777](1777-twin-scans-exchange-their-parts.md) | Two scans that are alike take up each other's parts | wrong |
| [1778](1778-padded-lag-is-saved.md) | A lag's blanks are saved as if they were data | wrong |
| [1779](1779-functions-swapped-with-an-edited-input.md) | Two scans exchange their states while their input is edited | wrong |
| [1780](1780-reordered-item-was-never-kept.md) | An item of a state that was never kept goes on from its first value | wrong |
| [1781](1781-listed-logs-reset-a-state.md) | A log in a listed folder resets a state | lost |
| [1782](1782-passed-over-ending-is-read-elsewhere.md) | A table does not count if one loop passes over its ending | wrong |
| [1783](1783-lag-sliced-beside-its-scan.md) | A restart drops a step if a scan's lag is also sliced elsewhere | lost |
| [1784](1784-twin-overwrites-a-later-setting.md) | A helper's second module overwrites a later setting | wrong |
| [1785](1785-more-loops-inside-map-are-refused.md) | More ordinary functions inside `map` are refused | stops |
| [1786](1786-flag-arrives-without-its-table.md) | A flag arrives without the table that it stands for | wrong |
| [1787](1787-more-settings-taken-for-memos.md) | More settings are taken for memos | wrong |
| [1788](1788-list-from-a-set-resets-a-state.md) | A helper's list that is made from a set resets a state by chance | lost |
| [1789](1789-flag-goes-along-with-the-memos.md) | A flag goes along with the memos, without its set-up | wrong |
| [1801](1801-twin-scans-swapped-in-one-use.md) | One use of a scan passes to its twin, and reads blanks | wrong |
| [1802](1802-padded-lag-beside-a-partial-state.md) | An edit reads the blanks of a lag beside a partial state | wrong |
| [1803](1803-renamed-item-takes-anothers-place.md) | An item of a state takes another's values if a third is renamed | wrong |
| [1804](1804-twin-lags-swapped-in-one-use.md) | One use of a lag passes to its twin, and a scan takes in blanks | wrong |
| [1821](1821-leaver-released-in-doubt.md) | A scheduler that is cut off lets a leaving worker go | lost |
| [1841](1841-peek-waits-for-the-replacement.md) | After a replacement, a peek waits for the new job's first step | promise |
| [1842](1842-shrinking-backlog-starves-the-top.md) | A backlog that has to shrink starves the top priority | stops |
| [1843](1843-late-replacement-reports-a-gap.md) | A replacement without a step reports steps as left out | wrong |
| [1861](1861-older-state-with-a-halo.md) | An older release's state with a halo starts afresh on other ranks | lost |
| [1862](1862-threshold-resets-equal-scans.md) | An edit after a sliced state resets it beside a like scan | lost |
| [1863](1863-backup-from-after-a-failed-run.md) | A backup from just after a failed run is taken for an undone rollback | lost |
| [1864](1864-memos-go-along-with-a-namesake.md) | A setting with the name of a result takes all memos along | lost |
| [1865](1865-trial-of-a-helper-beside-the-recipe.md) | A trial call of a helper beside the recipe resets its state | lost |
| [1881](1881-annotated-class-on-the-newest-python.md) | On Python 3.15, a recipe beside an annotated class cannot be opened | stops |
| [1882](1882-lower-job-costs-steps-as-it-starts.md) | A lower job with large pieces costs a higher one some steps as it starts | promise |
| [1901](1901-clean-close-in-a-takeover-is-aborted.md) | A run that closes cleanly during a takeover is shown as aborted | wrong |
| [1902](1902-status-ignores-the-timeout.md) | `Client.status()` raises after 3 s, whatever the client's timeout | promise |
| [1903](1903-clean-close-behind-a-cut-is-aborted.md) | A run that closes while its ranks reach no worker is shown as aborted | wrong |
| [1921](1921-write-to-a-copy-changes-the-original.md) | Inside `map` and `scan`, a write to a copy changes the original too | wrong |
| [1922](1922-calls-inside-map-bind-late.md) | Inside `map`, a NumPy call sees what its arguments become later | wrong |
| [1923](1923-apply-along-axis-truncates-a-rank.md) | Inside `map`, `np.apply_along_axis` truncates some ranks' values | wrong |
| [1941](1941-capture-lost-to-a-read-error.md) | A few seconds of I/O errors lose a capture for good | lost |
| [1942](1942-read-error-at-start-ends-the-recorder.md) | An I/O error as a batch job starts still ends the recorder | stops |
| [1944](1944-restored-states-hide-later-rows.md) | States that are put back from a backup hide the later rows | lost |
| [1945](1945-full-output-ends-the-recorder.md) | Output on a full disk ends the recorder | lost |
| [1961](1961-replaced-array-overwrites-its-original.md) | A replaced array overwrites its original if the helper calls C | wrong |
| [1962](1962-long-function-stalls-submit.md) | A long function stalls `submit` | stops |
| [1963](1963-wrapper-runs-again.md) | A Python program that calls the command is run twice | stops |
| [1964](1964-edit-of-a-written-dict-is-missed.md) | An edit of a dict that a function also writes is missed | wrong |
| [1971](1971-padded-lag-mixed-beside-its-scan.md) | A padded lag reaches a function beside its scan | wrong |
| [1972](1972-fft-along-an-uncut-axis-drops-a-step.md) | An FFT along an uncut axis costs a sliced state a step | lost |
| [1973](1973-rounding-taken-for-mixing.md) | Rounding is taken for mixing, and resets a state | lost |
| [1974](1974-trial-hangs-or-ends-the-recipe.md) | A trial on random blocks hangs or ends the recipe | stops |
| [1975](1975-local-functions-lose-their-shared-array.md) | Local functions inside `map` lose the array that they share | wrong |
| [1976](1976-line-of-ones-decides-the-type.md) | A line of ones decides the type of `np.apply_along_axis` | stops |
| [1977](1977-clock-reset-costs-an-average-two-steps.md) | A new clock costs the average of a derivative two steps | lost |
| [1978](1978-factor-under-a-version-drops-a-step.md) | A new factor under a version drops a step | lost |
| [1979](1979-view-stops-following-its-work-array.md) | A view of a work array stops following it | wrong |
| [2001](2001-blanks-mixed-into-a-block.md) | `map_blocks` mixes a partial state's blanks into its result | wrong |
| [2002](2002-awaited-state-not-marked-as-padded.md) | The state of a hung analysis is padded without the mark | wrong |
| [2011](2011-edit-mixes-blanks-into-a-block.md) | After an edit, `map_blocks` mixes in a padded state's blanks | wrong |
| [2021](2021-printed-name-resets-a-state.md) | A log whose name a function prints resets its state | lost |
| [2022](2022-added-analysis-gives-no-reason.md) | An analysis that is removed and added again starts afresh with no reason | promise |
| [2041](2041-equal-without-room-starves-an-alert.md) | A new job with no room for a step starves an alert of its priority | promise |
| [2042](2042-late-vote-meets-a-new-contract.md) | With two buffers and the GIL held, a new lower job costs an alert a step | promise |
| [2081](2081-idle-buffers-get-an-executor-killed.md) | An executor is killed for the store's idle buffers | promise |
| [2101](2101-backup-after-a-checkpoint-hides-rows.md) | Restored states still hide rows if their run went past its checkpoint | lost |
| [2102](2102-wrapped-helper-loses-its-nonlocal.md) | Inside `map`, a wrapped helper loses its `nonlocal` tie | wrong |
| [2103](2103-lines-widened-for-the-trial.md) | `np.apply_along_axis` takes the wider type of its trial line | wrong |
| [2104](2104-work-array-that-is-a-default.md) | An array of zeros that is also a default fails every step beside C code | stops |
| [2105](2105-added-analysis-beside-stateless-ones.md) | An analysis that is added to a job without states gives no reason | promise |
| [2121](2121-late-recipes-steps-accepted-for-nobody.md) | Steps that only a late recipe asks for are accepted for nobody | promise |
| [2122](2122-slow-lower-recipe-shortens-the-promises.md) | While a lower recipe is compiled, an alert has only two steps promised | promise |
| [2123](2123-status-ignores-workers-that-are-back.md) | Without a scheduler, `status` raises although the workers are back | promise |
| [2124](2124-tiny-lower-job-splits-a-priority.md) | A tiny lower job makes equals get different verdicts | promise |
| [2141](2141-method-and-function-share-nothing.md) | A function and a method each get their own copy of a shared variable | wrong |
| [2142](2142-later-name-cuts-a-global.md) | A function that uses a later name misses what its helper sets by `global` | wrong |
| [2144](2144-false-change-of-definition.md) | After the upgrade, an unedited function is recorded with another definition | promise |
| [2145](2145-temporaries-of-several-analyses.md) | Several analyses' temporary values keep a worker past its limit | stops |
| [2161](2161-helper-sees-a-rebound-builtin.md) | A helper sees a builtin that the script rebinds after the call | wrong |
| [2162](2162-real-first-line-drops-imaginary-parts.md) | A real first line costs a rank its imaginary parts | wrong |
| [2201](2201-nonlocal-tie-is-cut.md) | Functions that share a `nonlocal` variable get a copy each | wrong |
| [2321](2321-opened-dataset-resets-a-state.md) | An opened dataset resets its state in every batch job | lost |
| [2322](2322-relative-file-name-of-a-recipe.md) | A recipe reads another folder's files through `__file__` | wrong |
| [2323](2323-changed-folder-goes-unnoticed.md) | A changed folder, or a file that an unlisted function reads, is mixed into a state | wrong |
| [2381](2381-cover-among-unequal-workers.md) | The loss of a large worker can overfill one of unequal workers | promise |
| [2461](2461-evaluate-misreads-saved-output.md) | `evaluate` misreads saved output | wrong |
| [2462](2462-replacement-splits-the-dashboard.md) | After a replacement, the dashboard hides a firing and forgets the past | wrong |
| [2463](2463-retiring-amid-a-fault-drops-results.md) | Workers that retire amid a fault take finished results with them | lost |
| [2481](2481-times-of-a-file-ignored.md) | A file's times are ignored | wrong |
| [2482](2482-unfinished-netcdf-read-as-data.md) | What a killed model never wrote is read as data | wrong |
| [2483](2483-moving-window-has-old-coordinates.md) | A moving window keeps its first coordinates | wrong |
| [2484](2484-numbers-from-flags-become-flags.md) | Numbers that are computed from flags turn back into flags | wrong |
| [2485](2485-late-firings-never-shown.md) | The dashboard drops the firings of a slow job that was replaced | wrong |
| [2501](2501-settings-loaded-by-path.md) | Edited settings that are loaded by their path are mixed into a state | wrong |
| [2502](2502-module-imported-by-a-step.md) | An edited module that a step imports is mixed into a state | wrong |
| [2503](2503-function-looked-up-in-globals.md) | A function that is looked up in `globals()` is no part of a definition | wrong |
| [2504](2504-symbolic-link-is-no-input.md) | A symbolic link that now leads elsewhere goes unnoticed | wrong |
| [2505](2505-input-opened-for-updating.md) | An HDF5 input that is opened with `r+` is not compared | wrong |
| [2506](2506-table-saved-for-the-steps.md) | A table that the recipe saves for its steps counts as data | wrong |
| [2507](2507-new-folder-resets-a-state.md) | A new working folder or `TMPDIR` resets a state in every batch job | lost |
| [2508](2508-factorisation-resets-a-state.md) | Any edit resets a state that uses a sparse factorisation | lost |
| [2509](2509-package-data-fails-every-step.md) | Reading a helper package's data fails every step | stops |
| [2510](2510-earlier-helpers-stay-installed.md) | A removed helper comes back while a state is judged | wrong |
| [2511](2511-constant-of-a-large-package.md) | A changed constant of a group's large package is mixed into a state | wrong |
| [2512](2512-text-attribute-of-a-data-array.md) | A DataArray's attributes of text are no part of a definition | wrong |
| [2531](2531-more-memory-is-refused.md) | A recipe that fits is refused once the workers have a little more memory | stops |
| [2541](2541-adaptive-time-step-resets-states.md) | An adaptive time step made a restart lose its states | lost |
| [2542](2542-refused-at-the-named-limit.md) | A job was refused at the memory limit that its refusal had named | stops |
| [2543](2543-sketch-of-another-shape-goes-on.md) | A sketched PCA went on from the sketch of a field of another shape | wrong |
| [2561](2561-healthy-while-behind.md) | The cluster is `healthy` while an analysis falls behind | wrong |
| [2562](2562-workers-that-would-not-help.md) | "Add workers" is advised where it changes nothing | wrong |
| [2563](2563-no-workers-no-scheduler.md) | A cluster without workers is reported as having no scheduler | wrong |
| [2571](2571-a-small-rack-limits-every-job.md) | A small rack limits every job | stops |
| [2572](2572-seeds-that-misjudge-the-leader.md) | Some seeds with stand-ins misjudge who should lead | tests |
| [2581](2581-stop-misses-a-silent-worker.md) | `tailrace stop` does not name a worker that has only just fallen silent | promise |
| [2582](2582-deaf-machine-stops-the-other.md) | One of two machines hears nothing, and the other stands still for 10 s | stops |
| [2583](2583-short-run-displaces-the-parent.md) | A restart goes on from a short run that had forgotten its `first_step` | wrong |
| [2584](2584-put-overruns-among-many-bridges.md) | A `put` overruns its bound when 128 bridges share a process | promise |
| [2591](2591-refused-beside-its-own-last-run.md) | A recipe is refused for a whole run because its last run's job had not quite ended | stops |
| [2611](2611-values-in-transit-outside-the-plan.md) | Large values on their way between workers can take a worker past its limit | stops |
| [2621](2621-lstat-is-not-observed.md) | What `lexists` or `islink` finds is no input | wrong |
| [2622](2622-old-copy-hides-a-change.md) | An old copy in the new working folder hides a change of the file that is read | wrong |
| [2623](2623-name-and-coordinate-units.md) | A DataArray's name and its coordinates' units are no part of a definition | wrong |
| [2624](2624-use-of-the-working-folders-name.md) | A state goes on whose steps use the name or the parent of a new working folder | wrong |
| [2625](2625-module-that-appears.md) | A module appears that a step had tried to import by a computed name | wrong |
| [2861](2861-outline-gains-an-axis.md) | A restart drops lags and windows that differ in their number of axes | lost |
| [2862](2862-skip-takes-a-later-cause.md) | A skip is blamed on the cause of a later step's refusal | promise |
| [2881](2881-weighted-percentile-takes-another-level.md) | A weighted percentile takes another level's value | wrong |
| [2882](2882-lower-priority-takes-room-for-particles.md) | A lower priority's particles fail an alert's steps | promise |
| [2883](2883-recorded-id-rounded-on-dashboard.md) | The dashboard of a recording shows another id | wrong |
| [2901](2901-peek-refused-on-staggered-blocks.md) | A peek is refused on staggered blocks, although a job has its state | promise |
| [2902](2902-lagged-stencil-resumes-slowly.md) | To resume the lag of a stencil, every worker goes through all ranks' chunks | promise |
| [2921](2921-relieved-workers-keep-a-rank.md) | Of several workers that hang, all but one keep a rank | stops |
| [2922](2922-ranks-avoid-the-wrong-worker.md) | Ranks that are cut off from a worker are kept from another one | stops |
| [2923](2923-second-sick-machine-blames-the-analysis.md) | A second machine that hangs soon after the first gets the analysis blamed | stops |
| [2924](2924-long-task-starts-again-at-a-terms-end.md) | A long task starts a third time when its first worker is tried again | promise |
| [2961](2961-lone-scheduler-splits-a-priority.md) | Without stand-ins, one cut makes an analysis skip accepted steps | promise |
| [2962](2962-retiring-workers-drop-finished-results.md) | Workers that retire without a scheduler take a finished job's results along | lost |
| [2963](2963-first-steps-loan-shrinks-too-soon.md) | On a busy machine, first steps take a worker past its limit | promise |
| [2981](2981-chain-refuses-arrays-from-ctypes.md) | Arithmetic fails on an array that came from ctypes | stops |
| [2982](2982-last-digit-of-sums-over-fortran-blocks.md) | A sum over Fortran blocks depends on other jobs in its last digit | wrong |
| [3081](3081-lower-recipe-skips-a-restarts-first-steps.md) | After a restart under load, a lower recipe skips the first steps | lost |
| [3082](3082-blocked-job-keeps-the-next-run-out.md) | A job that never gets its memory keeps the next run out | stops |
| [3161](3161-end-of-a-general-silence-evicts.md) | the end of a general silence evicted a healthy worker | promise |
| [3162](3162-a-campaigns-seed-shows-a-wrong-value.md) | A recipe that joins a run may leave out steps without saying so | wrong |
| [3181](3181-healed-cut-delays-a-takeover.md) | A cut that had healed delayed the next takeover by 6 s | promise |
| [3182](3182-start-of-a-general-silence-evicts.md) | The start of a general silence evicted healthy workers | promise |
| [3183](3183-copies-swamp-full-links.md) | Second copies and needless moves halved what full links carried | promise |
| [3201](3201-legs-push-dicts-out.md) | The legs of finished dicts push each other's results out | lost |
| [3202](3202-stream-lost-between-legs.md) | A stream fails or hangs if a leg ends while it rejoins | stops |
| [3203](3203-legs-push-history-out.md) | After 256 legs, tables lose rows and checkpoints are forgotten | lost |
| [3204](3204-hung-analysis-hides-states.md) | An analysis that hangs through a whole leg costs its job's other states that leg | lost |
| [3205](3205-checkpoint-before-redistribution.md) | A checkpoint just before a redistribution serves no restart | lost |
| [3221](3221-an-interrupt-as-a-put-begins-stops-the-run.md) | An interrupt as a put begins stops the run | stops |
| [3223](3223-a-float64-factor-hides-a-product.md) | A float64 factor hides a float32 product from a sum | wrong |
| [3224](3224-frequent-saves-never-free-their-states.md) | Frequent saves never free their states | stops |
| [3261](3261-table-inside-an-installed-package.md) | A changed table inside a group's package is mixed into a state | wrong |
| [3262](3262-size-or-date-of-an-unread-file.md) | A state goes on whose steps use only the size or date of a file | wrong |
| [3263](3263-slow-worker-is-named-late.md) | The worker behind an overload is named late, or never | promise |
| [3301](3301-an-alert-had-slow-steps-copied.md) | An alert had slow steps copied over full links, and `close` timed out | promise |
| [3401](3401-no-checkpoint-becomes-whole.md) | With slow saves, no checkpoint becomes whole | promise |
| [3421](3421-a-dicts-lags-warm-up-again.md) | A dict's state lacks steps after its first redistribution | wrong |
| [3422](3422-a-streams-state-starts-afresh.md) | A stream loses steps and its state at a redistribution | wrong |
| [3423](3423-equals-go-on-at-different-steps.md) | Jobs of one priority skip different steps after a redistribution | promise |
| [3461](3461-ready-for-a-lost-cluster.md) | `wait_for_analysis` trusts a cluster that is gone | promise |
| [3462](3462-copies-stay-together-beside-a-roomy-worker.md) | Copies stay together, although a new worker has room for them | promise |
| [3481](3481-a-mean-for-each-staggered-block.md) | A mean is made anew for each staggered block that it meets | promise |
| [3482](3482-joined-steps-take-no-room.md) | Steps that a job joined late take no room once it drains | promise |
| [3501](3501-many-ranks-on-a-slow-link-delay-the-alert.md) | Many ranks on a slow link delay the alert | promise |
| [3521](3521-a-hang-costs-the-next-run-two-steps.md) | A hang in one run costs the next run two quick steps | promise |
| [3523](3523-relieving-a-worker-gives-up-the-cover.md) | On the least memory, relieving a slow worker gives up the cover for a loss | promise |
| [3524](3524-a-restart-follows-the-abandoned-run.md) | With uneven time steps, a restart follows the run that a rollback had abandoned | wrong |
| [3526](3526-a-returning-worker-ends-a-ranks-leg.md) | A worker that returns after a redistribution makes a rank drop its steps | lost |
| [3527](3527-mistaken-runs-push-the-true-states-out.md) | Several runs that forgot `first_step` push the true run's states out of memory | lost |
| [3528](3528-a-hang-is-suspended-late-under-load.md) | On a busy machine, a hung analysis holds its equals back for over 25 s | promise |
| [3581](3581-a-hung-step-goes-to-another-sick-worker.md) | A hung step moves to a worker that had hung before | promise |
| [3582](3582-a-healed-cut-is-never-reported.md) | A worker stays benched after its pause has ended | stops |
| [3583](3583-a-new-job-waits-for-a-slot.md) | A new job stays `starting` until the simulation puts again | stops |
| [3584](3584-ready-before-the-vote.md) | `wait_for_analysis` returns just before a lower job's vote | promise |
| [3585](3585-a-worker-passes-its-least-limit.md) | Analyses that move whole fields can take a worker past its least limit | promise |
| [3601](3601-size-taken-through-a-runtime.md) | A state goes on although C++ has taken another size from a file | wrong |
| [3602](3602-listing-inside-the-c-library.md) | A state goes on although a `glob` in C finds other files | wrong |
| [3603](3603-a-relieved-worker-is-not-named.md) | The status blames a worker that has taken over a slow one's ranks | promise |
| [3604](3604-coordinates-lose-their-axis.md) | A dict's coordinates lose their axis at a redistribution | wrong |
| [3605](3605-redistribute-takes-other-coordinates.md) | `redistribute` accepts other coordinates | wrong |
| [4101](4101-stop-is-lost-at-redistribution.md) | Stop is lost at redistribution | lost |
| [4102](4102-reader-of-a-replacement-misses-steps.md) | Reader of a replacement misses steps | lost |
| [4103](4103-job-vanishes-at-redistribution.md) | Job vanishes at redistribution | lost |
| [4104](4104-dict-state-drops-a-step-at-redistribution.md) | Dict state drops a step at redistribution | lost |
| [4105](4105-stream-misses-steps-at-redistribution.md) | Stream misses steps at redistribution | lost |
| [4106](4106-file-resets-state-at-redistribution.md) | File resets state at redistribution | lost |
| [4107](4107-saved-in-the-next-leg-without-a-state.md) | A checkpoint is called saved while the leg before is behind | lost |
| [4108](4108-first-leg-gets-no-rows.md) | A slow analysis' first leg gets no rows | lost |
| [4109](4109-refused-leg-ends-the-recorder.md) | A refusal for one leg ends the recorder | lost |
| [4110](4110-short-leg-drops-steps-from-a-state.md) | Short leg drops steps from a state | lost |
| [4111](4111-redistribute-drops-the-only-capture.md) | Redistribute drops the only capture | lost |
| [4112](4112-healed-cut-makes-ranks-drop-steps.md) | Healed cut makes ranks drop steps | lost |
| [4113](4113-stale-coords-after-redistribute.md) | Stale coords after redistribute | wrong |
| [4114](4114-redistribution-moves-coordinates-to-another-axis.md) | Redistribution moves coordinates to another axis | wrong |
| [4115](4115-stream-state-restarts-at-redistribution.md) | Stream state restarts at redistribution | wrong |
| [4116](4116-map-changes-its-meaning-at-redistribution.md) | Map changes its meaning at redistribution | wrong |
| [4117](4117-redistribute-changes-coordinates-unnoticed.md) | Redistribute changes coordinates unnoticed | wrong |
| [4118](4118-leftover-adopt-strikes-at-redistribution.md) | Leftover adopt strikes at redistribution | wrong |
| [4119](4119-stream-and-table-end-at-redistribute.md) | Stream and table end at redistribute | wrong |
| [4120](4120-stream-ends-silently-at-failover.md) | Stream ends silently at failover | wrong |
| [4121](4121-open.md) | The dashboard repeats rows after redistributions and a replacement | wrong |
| [4122](4122-open.md) | A firing alert's banner flickers at redistributions | wrong |
| [4123](4123-open.md) | A redistribution hides a missing worker on the dashboard | wrong |
| [4124](4124-open.md) | A late dashboard counts too few firings | wrong |
| [4125](4125-table-fails-after-many-redistributions.md) | Table fails after many redistributions | stops |
| [4126](4126-worker-crash-at-redistribution-ends-a-living-run.md) | Worker crash at redistribution ends a living run | stops |
| [4127](4127-zipped-shards-hang-at-redistribution.md) | Zipped shards hang at redistribution | stops |
| [4128](4128-shard-never-hears-that-a-reader-left.md) | Shard never hears that a reader left | stops |
| [4130](4130-hung-analysis-piles-up-over-legs.md) | Hung analysis piles up over legs | stops |
| [4131](4131-stream-refused-after-loss-and-redistribute.md) | Stream refused after loss and redistribute | stops |
| [4132](4132-recorder-and-dashboard-grow-with-each-leg.md) | Recorder and dashboard grow with each leg | stops |
| [4133](4133-stream-reader-grows-with-each-leg.md) | Stream reader grows with each leg | stops |
| [4134](4134-replaced-job-calls-the-run-aborted.md) | Replaced job calls the run aborted | promise |
| [4135](4135-peek-at-a-state-refused-at-redistribution.md) | Peek at a state refused at redistribution | promise |
| [4136](4136-steer-refused-during-redistribution.md) | Steer refused during redistribution | promise |
| [4137](4137-lower-particle-job-holds-up-redistribution.md) | Lower particle job holds up redistribution | promise |
| [4138](4138-lower-job-has-no-results-for-whole-legs.md) | Lower job has no results for whole legs | promise |
| [4140](4140-peek-timeout-restarts-at-each-redistribution.md) | Peek timeout restarts at each redistribution | promise |
| [4141](4141-killed-rank-is-unconfirmed-after-redistribution.md) | Killed rank is unconfirmed after redistribution | promise |
| [4142](4142-cancel-forgets-earlier-legs.md) | Cancel forgets earlier legs | promise |
| [4143](4143-plan-forgets-checkpoint-of-earlier-leg.md) | A plan forgets the checkpoint of an earlier leg | promise |
| [4144](4144-refused-replacement-ends-a-dict.md) | Refused replacement ends a dict | promise |
| [4145](4145-open.md) | The dashboard takes legs for runs | promise |
| [4201](4201-restart-is-compiled-for-another-branch.md) | A restart is compiled for another branch's method | lost |
| [4202](4202-a-branch-deletes-its-parents-checkpoints.md) | A branch deletes the last checkpoints of its parent | lost |
| [4203](4203-numba-empty-loses-a-state.md) | Numba empty loses a state | lost |
| [4204](4204-upgrade-loses-a-state-behind-an-enum.md) | Upgrade loses a state behind an enum | lost |
| [4205](4205-failed-first-job-spoils-the-upgrade.md) | Failed first job spoils the upgrade | lost |
| [4206](4206-a-replacement-ignores-its-backup.md) | A replacement ignores the backup that it names | wrong |
| [4207](4207-restart-fills-a-lag-from-its-twin.md) | A restart fills a lag from its twin | wrong |
| [4208](4208-states-of-two-decompositions-are-mixed.md) | States of two decompositions are mixed | wrong |
| [4209](4209-state-goes-on-after-its-input-changed.md) | State goes on after its input changed | wrong |
| [4210](4210-gap-is-named-only-once.md) | A gap is named only once | wrong |
| [4211](4211-gap-is-never-named.md) | A gap is never named | wrong |
| [4212](4212-two-lags-exchange-their-pasts.md) | Two lags exchange their pasts | wrong |
| [4213](4213-average-mixes-two-clocks.md) | An average mixes two clocks | wrong |
| [4214](4214-old-sketch-of-another-shape-goes-on.md) | An old sketch of another shape goes on | wrong |
| [4215](4215-upgrade-gives-a-wrong-since.md) | An upgrade gives a wrong `since` | wrong |
| [4216](4216-capture-triggers-again.md) | A capture triggers again at each restart | wrong |
| [4217](4217-second-rollback-revives-blow-up.md) | Second rollback revives blow up | wrong |
| [4218](4218-a-trial-displaces-production.md) | A short trial displaces the production run | wrong |
| [4219](4219-resubmit-keeps-old-parameters.md) | Resubmit keeps old parameters | wrong |
| [4220](4220-edit-does-not-reset-a-state.md) | Edit does not reset a state | wrong |
| [4221](4221-a-spent-adoption-refuses-the-job.md) | An adoption that is long over has the recipe refused | stops |
| [4222](4222-an-adoption-is-ignored.md) | An adoption is ignored beside another run's later state | promise |
| [4223](4223-a-rollback-before-a-late-recorder.md) | A rollback that closes before its recorder comes is forgotten | wrong |
| [4301](4301-full-disk-drops-a-capture.md) | A full disk drops a capture for good | lost |
| [4302](4302-ctrl-c-destroys-the-previous-save.md) | Ctrl-C during a save destroys the previous one | lost |
| [4303](4303-damaged-backup-takes-the-live-state.md) | A damaged backup keeps live states from being saved anywhere | lost |
| [4304](4304-flaky-disk-ends-the-recorder.md) | On a flaky disk the only recorder finds a rival | lost |
| [4305](4305-moved-directory-with-a-link-is-a-stranger.md) | A directory that has moved and left a link is taken for a copy | lost |
| [4306](4306-adopted-state-is-called-saved.md) | An adopted state is called saved, and is not | lost |
| [4307](4307-save-trusts-a-truncated-state.md) | A save trusts a truncated state | lost |
| [4308](4308-quick-checkpoints-are-never-saved.md) | Quick checkpoints are never whole | lost |
| [4309](4309-thinned-replacement-drops-rows.md) | A thinned replacement drops the old job's backlog | lost |
| [4310](4310-saved-before-its-rows.md) | A checkpoint is called saved before its rows | lost |
| [4311](4311-recorder-killed-after-replace-drops-rows.md) | A recorder that is killed after a replacement drops rows | lost |
| [4312](4312-restored-list-revives-a-blow-up.md) | A restored list of states revives a blow-up | wrong |
| [4313](4313-truncated-shard-spoils-the-store.md) | A truncated shard reads as NaN, and then spoils its store | wrong |
| [4314](4314-live-copy-has-false-rows.md) | A copy from during a run has made-up rows | wrong |
| [4315](4315-restore-over-the-directory-hides-rows.md) | A backup that is unpacked over a trial hides rows | wrong |
| [4316](4316-damaged-recording-reads-as-ok.md) | A damaged recording reads as ok | wrong |
| [4317](4317-saved-capture-loses-its-axes.md) | A saved capture of a phase space loses its axes | wrong |
| [4318](4318-short-eviction-costs-the-batch-job.md) | Three seconds of ESHUTDOWN cost a run its analysis | stops |
| [4319](4319-plan-counts-on-a-purged-state.md) | A plan counts on a purged state | promise |
| [4401](4401-large-state-is-lost-on-smaller-workers.md) | A large state is lost on smaller workers | lost |
| [4402](4402-paused-stream-reader-loses-particle-steps.md) | A stream's reader that pauses loses steps of particles | lost |
| [4403](4403-particles-fail-on-unequal-machines.md) | Particles fail on unequal machines | lost |
| [4404](4404-cut-simulation-piles-onto-one-worker.md) | A simulation that was cut off piles onto one worker | lost |
| [4405](4405-first-new-worker-gets-everything.md) | The first new worker gets everything | lost |
| [4406](4406-particle-steps-fail-until-ranks-are-spread.md) | Steps of particles fail until their ranks are spread | lost |
| [4407](4407-planned-limit-fails-every-spectrum.md) | The planned limit fails every spectrum | lost |
| [4408](4408-lower-job-gets-the-top-one-killed.md) | A lower job gets the top one killed | lost |
| [4409](4409-concurrent-apply-fails-at-the-planned-limit.md) | A concurrent `apply` fails at the planned limit | lost |
| [4410](4410-pod-passes-the-limit-at-a-redistribution.md) | A POD passes the limit at a redistribution | lost |
| [4411](4411-small-blocks-pass-the-memory-limit.md) | Small blocks pass the memory limit | stops |
| [4412](4412-takeover-forgets-a-backlog.md) | A takeover forgets a backlog | stops |
| [4413](4413-a-first-step-claims-no-memory.md) | A first step claims no memory | stops |
| [4414](4414-too-many-particles-fail-field-analysis.md) | Too many particles fail an analysis of a field | promise |
| [4415](4415-particle-put-overruns.md) | Particle put overruns | promise |
| [4416](4416-rank-with-particles-passes-buffer-bytes.md) | A rank with particles passes `buffer_bytes` | promise |
| [4417](4417-many-analyses-pass-the-planned-limit.md) | Many analyses pass the planned limit | promise |
| [4501](4501-scheduler-in-a-copy.md) | A scheduler in a copy of the folder takes the cluster | lost |
| [4502](4502-old-log-erases-the-cluster.md) | An earlier cluster's log erases the cluster | lost |
| [4503](4503-deadline-keeps-a-hung-worker.md) | A deadline keeps a hung worker at work | lost |
| [4504](4504-joiner-without-a-package-fails-steps.md) | Joiner without a package fails steps | lost |
| [4505](4505-stand-ins-that-cannot-write.md) | Stand-ins that can no longer write still count | lost |
| [4506](4506-cleaned-contact-file.md) | A removed contact file erases a living cluster | lost |
| [4507](4507-confirmed-steering-vanishes.md) | A confirmed steering value vanishes | wrong |
| [4508](4508-ensemble-members-are-spliced.md) | Ensemble members are spliced | wrong |
| [4509](4509-forged-traffic.md) | Traffic between workers, and from ranks, could be forged | hole |
| [4510](4510-forged-join.md) | The holder of a port could forge a `Join` | hole |
| [4511](4511-three-unsafe-defaults.md) | Three unsafe defaults had only a warning | hole |
| [4512](4512-restored-log-disables-stand-ins.md) | A restored log disables the stand-ins | stops |
| [4513](4513-hard-linked-log-is-emptied.md) | A backup of the log by hard links is emptied | stops |
| [4514](4514-retiring-workers-take-the-last-scheduler.md) | Retiring workers take the last scheduler | stops |
| [4515](4515-hung-machine-keeps-a-sliced-analysis.md) | Hung machine keeps a sliced analysis | stops |
| [4516](4516-hung-worker-keeps-compiling-the-recipe.md) | Hung worker keeps compiling the recipe | stops |
| [4517](4517-deaf-scheduler-is-never-replaced.md) | Deaf scheduler is never replaced | stops |
| [4518](4518-cut-at-a-runs-start-splits-the-ranks.md) | Cut at a runs start splits the ranks | stops |
| [4519](4519-damaging-card-stops-all-results.md) | Damaging card stops all results | stops |
| [4520](4520-full-disk-at-a-retirement.md) | A worker that retires on a full disk stops every analysis | stops |
| [4522](4522-open.md) | One member of a Slurm array ends the others | stops |
| [4523](4523-full-disk-stops-alerts-at-redistribution.md) | Full disk stops alerts at redistribution | stops |
| [4524](4524-process-limit-crashes-the-cluster.md) | Process limit crashes the cluster | stops |
| [4525](4525-full-disk-at-a-join.md) | A worker that joins on a full disk stops every analysis | stops |
| [4526](4526-waiting-simulation-takes-all-files.md) | Waiting simulation takes all files | stops |
| [4529](4529-slow-link-keeps-its-second-copies.md) | Slow link keeps its second copies | promise |
| [4530](4530-joiners-are-evicted-while-they-download.md) | Joiners are evicted while they download | promise |
| [4532](4532-full-disk-leaves-drafts.md) | A full disk leaves a file every 2 s | promise |
| [4535](4535-suspended-analysis-costs-next-run-steps.md) | Suspended analysis costs next run steps | promise |
| [4601](4601-extreme-of-particles-underflows.md) | The extremes of a product of float32 columns underflow | wrong |
| [4602](4602-weighted-group-mean-overflows.md) | Weights hide a product from a group's mean | wrong |
| [4603](4603-sparse-product-depends-on-ranks.md) | A sparse product overflows on two ranks and not on one | wrong |
| [4604](4604-static-indices-hide-a-product.md) | A static connectivity hides a product from a sum | wrong |
| [4605](4605-histogram-ignores-axis-names.md) | The weights of a static array's histogram pair by position | wrong |
| [4606](4606-alert-on-bins-is-shifted.md) | An alert adds the window's shift to a histogram's bins | wrong |
| [4607](4607-stale-coordinates-of-another-array.md) | Stale coordinates of another array go unnoticed | wrong |
| [4608](4608-packed-value-depends-on-company.md) | A packed value depends on another analysis of the job | wrong |
| [4609](4609-copied-coordinates-ignore-moving.md) | A copy of `x.coords` has the declared coordinates of a moving axis | wrong |
| [4610](4610-pca-drops-a-small-column.md) | The PCA takes a column in small units for noise | wrong |
| [4611](4611-group-mean-of-integers-wraps.md) | A group's mean of large integers wraps | wrong |
| [4612](4612-fortran-sum-depends-on-a-row.md) | A sum over a Fortran block changes when another job reads its first row | wrong |
| [4614](4614-workers-draw-the-same-noise.md) | Workers draw the same noise | wrong |
| [4615](4615-write-inside-map-is-dropped.md) | Write inside map is dropped | wrong |
| [4616](4616-optional-module-is-not-found.md) | A step does not find an optional module beside its recipe | wrong |
| [4617](4617-one-stale-coordinate.md) | A single stale coordinate goes unnoticed | wrong |
| [4618](4618-empty-step-spoils-an-average.md) | A step without particles leaves a time average NaN for good | wrong |
| [4619](4619-integer-extremes-are-made-up.md) | Extremes of integers that no element has | wrong |
| [4620](4620-map-result-takes-a-wrong-label.md) | A nameless axis takes its neighbour's label | wrong |
| [4621](4621-plots-of-bins-are-shifted.md) | The dashboard adds the window's shift to a histogram's bins | wrong |
| [4622](4622-open.md) | The dashboard keeps a replaced alert's peak | wrong |
| [4623](4623-open.md) | A recording's CSV rounds large ids | wrong |
| [4624](4624-open.md) | The metrics disagree with the page | wrong |
| [4625](4625-open.md) | Steps without an alert are drawn as firing | wrong |
| [4626](4626-histogram-of-time-hangs.md) | A histogram of the time never publishes | stops |
| [4627](4627-bincount-by-coordinates.md) | `bincount` by constant labels never publishes | promise |
| [4628](4628-bin-centres-fail-shifted-steps.md) | Reading a histogram's bin centres fails every shifted step | promise |
| [4629](4629-smaller-untruths.md) | Smaller untruths on the dashboard | promise |
| [4701](4701-engine-restart-after-a-stop-between-outputs.md) | A restart after a stop between outputs loses steps | lost |
| [4702](4702-engine-checkpoint-between-outputs-is-not-marked.md) | A checkpoint between outputs is not marked | lost |
| [4703](4703-engine-restart-that-repeats-its-output.md) | A restart that repeats its output loses a checkpoint interval | lost |
| [4704](4704-open.md) | An error in the engine loses the step before, and leaves the other ranks waiting | lost |
| [4705](4705-c-redistribute-forgets-the-shift.md) | `tailrace_redistribute` forgets the shift | wrong |
| [4706](4706-fortran-empty-section-shifts-a-ranks-steps.md) | An empty Fortran section puts a rank one step behind | wrong |
| [4707](4707-engine-takes-unwritten-particles-for-none.md) | Particles that were not written are published as none | wrong |
| [4708](4708-engine-counts-overlapping-particles-twice.md) | Rows that two ranks put count twice | wrong |
| [4709](4709-engine-takes-one-rank-for-the-whole-launch.md) | Under an unknown launcher, each process of the engine is rank 0 of 1 | wrong |
| [4710](4710-engine-repeats-a-constant-mesh-that-is-missing.md) | A constant mesh that a step leaves out keeps its old value | wrong |
| [4711](4711-engine-reads-a-buffer-after-perform-data-write.md) | The engine reads a buffer after `PerformDataWrite` | wrong |
| [4712](4712-engine-takes-a-missing-species-for-an-empty-one.md) | A species that a step leaves out is published as empty | wrong |
| [4713](4713-engine-gives-nan-before-the-window-moves.md) | `z_shift` is NaN until the window moves | wrong |
| [4714](4714-c-shift-mistake-fails-every-later-put.md) | One wrong `tailrace_shift` fails every later put | stops |
| [4715](4715-shift-raises-on-a-rank-without-the-window.md) | A shift raises on a rank that holds none of the window | stops |
| [4716](4716-polled-stream-never-gives-a-step.md) | A stream that is polled never gives a large step | stops |
| [4717](4717-reading-stream-is-cancelled.md) | A stream is cancelled although its reader reads on | stops |
| [4718](4718-engine-aborts-the-simulation-at-its-last-output.md) | The engine kills WarpX at its last output | stops |
| [4719](4719-engine-takes-an-empty-file-for-the-first-step.md) | An empty file is taken for the first step | stops |
| [4720](4720-engine-dies-of-flush.md) | A code that calls `Flush` dies | stops |
| [4721](4721-engine-cannot-name-an-array-with-brackets.md) | The engine's lists cannot name an array with brackets | stops |
| [4722](4722-large-peek-fails-after-a-short-pause.md) | A large peek fails after a short pause | promise |
| [4723](4723-engine-waits-again-for-each-file.md) | Each new file waits out `FirstWait` again | promise |
| [4801](4801-replay-takes-masked-integers-for-data.md) | Replay takes masked integers for data | wrong |
| [4802](4802-bare-array-leaves-a-store-packed.md) | One array without axis names leaves a Zarr store undecoded | wrong |
| [4803](4803-replay-truncates-to-the-first-iterations-type.md) | Replay truncates to the first iterations type | wrong |
| [4804](4804-unit-si-overflows-single-precision.md) | Unit si overflows single precision | wrong |
| [4805](4805-times-called-t-are-passed-over.md) | Times called t are passed over | wrong |
| [4806](4806-temperature-is-taken-for-the-time.md) | Temperature is taken for the time | wrong |
| [4807](4807-replay-and-evaluate-differ-on-durations.md) | Replay and evaluate differ on durations | wrong |
| [4808](4808-evaluate-misreads-netcdf4s-times.md) | Evaluate misreads netcdf4s times | wrong |
| [4809](4809-evaluate-misses-an-h5py-files-groups.md) | Evaluate misses an h5py files groups | wrong |
| [4810](4810-evaluate-ignores-a-zarr-arrays-axis-names.md) | Evaluate ignores a zarr arrays axis names | wrong |
| [4811](4811-hdf5-scale-makes-other-arrays-static.md) | Hdf5 scale makes other arrays static | wrong |
| [4812](4812-replay-misses-hdf5-links.md) | Replay misses hdf5 links | wrong |
| [4813](4813-column-of-times-is-passed-over.md) | Column of times is passed over | wrong |
| [4814](4814-short-time-steps-are-rounded.md) | Short time steps are rounded | wrong |
| [4815](4815-dates-wrap-after-292-years.md) | Dates wrap after 292 years | wrong |
| [4816](4816-zarr-3-fill-value-is-data.md) | Zarr 3 fill value is data | wrong |
| [4817](4817-unwritten-unsigned-record-is-data.md) | Unwritten unsigned record is data | wrong |
| [4818](4818-unwritten-record-is-data-through-scipy.md) | Unwritten record is data through scipy | wrong |
| [4819](4819-truncated-last-file-of-a-series-is-read.md) | Truncated last file of a series is read | wrong |
| [4820](4820-replay-reads-unwritten-cells-from-stale-memory.md) | Replay reads unwritten cells from stale memory | wrong |
| [4821](4821-replay-takes-no-particle-output-for-no-particles.md) | Replay takes no particle output for no particles | wrong |
| [4822](4822-evaluate-ignores-the-times-of-dedalus-and-hw2d.md) | Evaluate ignores the times of dedalus and hw2d | wrong |
| [4823](4823-replay-dies-on-hdf5-with-half-floats.md) | Replay dies on hdf5 with half floats | stops |
| [4824](4824-replay-crashes-on-a-species-without-positions.md) | Replay crashes on a species without positions | stops |
| [4825](4825-packed-field-at-rest-is-refused.md) | Packed field at rest is refused | promise |
| [4826](4826-hdf5-with-a-time-scale-is-refused.md) | Hdf5 with a time scale is refused | promise |
| [4827](4827-netcdf-with-a-type-of-its-own-is-refused.md) | Netcdf with a type of its own is refused | promise |
| [4828](4828-netcdf-group-with-its-own-times-is-refused.md) | Netcdf group with its own times is refused | promise |
| [4829](4829-replay-leaves-out-a-curved-grids-coordinates.md) | Replay leaves out a curved grids coordinates | promise |
| [4830](4830-openpmd-mesh-without-labels-is-refused.md) | Openpmd mesh without labels is refused | promise |
| [5001](5001-lag-takes-the-new-static-array.md) | A lag takes the new static array | wrong |
| [5002](5002-replacing-after-redistribute-drops-steps.md) | Replacing after redistribute drops steps | lost |
| [5003](5003-replacement-raises-false-results-missed.md) | Replacement raises false results missed | wrong |
| [5004](5004-stream-dies-at-a-short-leg.md) | Stream dies at a short leg | stops |
| [5005](5005-new-keep-directory-erases-states.md) | New keep directory erases states | promise |
| [5006](5006-pending-replacement-silences-the-alert.md) | Pending replacement silences the alert | lost |
| [5031](5031-trial-copied-back.md) | Copying a trial's folder back over a living cluster's ends that cluster (relative of 4502) | lost |
| [5032](5032-restore-and-start.md) | A scheduler that is started right after a restore makes a living cluster's workers drop everything (relative of 4502) | lost |
| [5033](5033-removed-folder-not-put-back.md) | A contact file that is removed with its folder never comes back, and the next scheduler erases the living cluster (rest of 4506) | lost |
| [5034](5034-removed-folder-keeps-a-hung-worker.md) | Once the contact file's folder is removed, no hung worker is relieved and none retires (caused by the fix of 4520) | stops |
| [5035](5035-emptied-log-is-never-mended.md) | A log whose files were emptied is never put right, and the next worker's crash stops everything | stops |
| [5036](5036-hung-first-step-silences-others.md) | A job whose first step hangs silences other jobs for about 20 s or more, and costs them steps (caused by the fix of 4413) | stops |
| [5037](5037-workers-in-a-copy.md) | Workers that start in a copy of the folder before its scheduler serve the original cluster for good (rest of 4501) | promise |
| [5038](5038-second-mount-taken-for-a-copy.md) | A scheduler that is started through a second mount of the cluster's own folder erases it (caused by the fix of 4501) | lost |
| [5039](5039-stand-ins-in-a-copy.md) | Stand-ins that have only a copy of the folder still count, so one cut loses accepted steps (relative of 4505) | lost |
| [5040](5040-submit-on-a-full-disk.md) | Submitting a job while the contact file's disk is full stops every analysis (relative of 4520) | stops |
| [5061](5061-repeated-step-reads-its-neighbour.md) | A selection that names a step twice gets another step's value | wrong |
| [5062](5062-disk-error-empties-a-save.md) | A passing disk error makes `job.save` save nothing, and the job start afresh | lost |
| [5063](5063-save-keeps-a-purged-checkpoint-listed.md) | A save to a purged backup leaves its older checkpoints empty | lost |
| [5064](5064-recording-cannot-be-pickled.md) | A dataset of `open_results` can no longer be pickled | stops |
| [5065](5065-older-copy-under-a-recorder-leaves-a-hole.md) | Steps vanish if a kept directory is moved by a copy while its recorder runs | lost |
| [5066](5066-purged-list-of-runs-is-never-written-again.md) | A purged `recording.json` ends a campaign, although a damaged one is made again | stops |
| [5067](5067-upgrade-loses-a-state-behind-import-module.md) | A state of the last release starts afresh if its function calls `import_module` | lost |
| [5068](5068-upgrade-loses-the-state-of-a-capture.md) | A captured field's state of 0.4.0 starts afresh after the upgrade | lost |
| [5069](5069-relative-import-module-fails-every-step.md) | A recipe of 0.6.0 with a relative `import_module` fails every step | stops |
| [5070](5070-save-lacks-a-resumed-state.md) | A save silently lacks a resumed state whose directory has moved | lost |
| [5071](5071-restored-file-stays-damaged.md) | Rows of an earlier release stay `missed` after their file is restored | lost |
| [5072](5072-purged-directory-keeps-its-copy-out.md) | A whole copy is refused because the original directory has lost `states.json` | stops |
| [5073](5073-upgrade-mixes-a-fallback-with-its-module.md) | After the upgrade a state mixes a function's fallback with the module that it now finds | wrong |
| [5091](5091-stale-coords-through-client-array.md) | Stale coordinates still go unnoticed if the arrays come from `client.array` | wrong |
| [5092](5092-average-hides-a-blow-up.md) | An alert on a time average no longer fires when the field blows up | wrong |
| [5093](5093-sliced-average-reads-every-rank.md) | A slice of a time average now reads the whole field, if particles are behind it | promise |
| [5094](5094-upgrade-loses-lag-of-particle-average.md) | After the upgrade, a time average of lagged particles leaves out steps | lost |
| [5095](5095-average-with-static-product-weights-is-zero.md) | An average is 0 if its static weights are a float32 product | wrong |
| [5096](5096-covariance-with-product-weights.md) | A weighted variance is wrong if its weights are a float32 product | wrong |
| [5097](5097-number-of-the-step-hides-a-product.md) | A mean over particles overflows in the number that the step gives to every row | wrong |
| [5098](5098-peak-over-mean-is-zero.md) | A maximum is rounded to 0 or infinity before it meets a float64 number | wrong |
| [5099](5099-pca-of-unequal-columns-is-off.md) | The PCA of columns in different units is still off by up to 12% | wrong |
| [5100](5100-sparse-product-of-integers-wraps.md) | The product with a sparse matrix of integers wraps | wrong |
| [5101](5101-coords-of-moving-coords-stand-still.md) | The coordinates of maths on a moving axis stand still | wrong |
| [5102](5102-bins-are-not-marked-as-fixed.md) | A histogram's bins count as moving in a PCA's modes and in a saved capture | wrong |
| [5103](5103-shifted-steps-fail-without-own-numbers.md) | Analyses with no number of the analyst's now fail on every shifted step | stops |
| [5104](5104-average-of-a-first-infinity-is-nan.md) | A time average is NaN if its first step holds an infinity | wrong |
| [5105](5105-dropped-label-moves-weights-to-another-axis.md) | On a square grid, weights along `r` now silently meet `z` | wrong |
| [5106](5106-masked-cell-biases-an-average.md) | One masked cell makes a time average leave out the steps without particles | wrong |
| [5107](5107-empty-step-spoils-an-average-again.md) | A step without chosen particles again leaves a time average NaN for good | wrong |
| [5108](5108-advice-on-stale-coordinates-fails.md) | One look at `x.coords` fails a client's later jobs, even if they follow the advice | stops |
| [5110](5110-copying-a-recording-crashes-on-numpy-2-1.md) | Copying a recording's dataset crashes Python on NumPy 2.1 | stops |
| [5121](5121-rollback-is-taken-for-a-trial.md) | A blown-up state comes back in silence after one unrecorded batch job | wrong |
| [5122](5122-sum-of-a-lag-takes-the-old-static-array.md) | A sum of a lag takes the old static array for an operand that is not lagged | wrong |
| [5123](5123-moved-directory-loses-a-capture.md) | A directory that is moved by a copy still loses captures and rows in silence | lost |
| [5124](5124-upgrade-gives-a-lag-the-new-static-array.md) | After the upgrade a lag still takes the new static array, and nothing says so | wrong |
| [5141](5141-derived-array-is-masked-by-its-old-range.md) | `evaluate` turns a converted xarray array into NaN | wrong |
| [5142](5142-engine-drops-the-output-after-an-initial-one.md) | The engine drops the first regular output after an initial one | lost |
| [5143](5143-engine-takes-a-repeated-stop-for-the-beat.md) | A restart's repeated output displaces regular ones, if a checkpoint or stop soon follows | lost |
| [5144](5144-unwritten-cells-of-a-variable-based-series.md) | `replay` still reads unwritten cells as data in a variable-based series | wrong |
| [5145](5145-wall-clock-wins-over-times-in-code-units.md) | A timer is taken for the steps' times if `t` has the code's own unit | wrong |
| [5146](5146-counter-of-floats-is-taken-for-the-times.md) | A counter of floats is taken for the times, beside a variable `time` | wrong |
| [5147](5147-valid-range-of-another-type-is-ignored.md) | Values outside `valid_range` are data in Zarr, or if the range is in doubles | wrong |
| [5148](5148-refused-put-without-a-time-mixes-steps.md) | A rank that goes on after a refused put still mixes steps if no time is given | wrong |
| [5149](5149-refused-put-before-redistribute-stops-all-ranks.md) | A refused put just before `redistribute` raises on every rank | stops |
| [5150](5150-wants-answers-for-the-refused-step.md) | After a refused put, `wants` answers for the wrong step, and a good step is lost | lost |
| [5151](5151-grid-mapping-stops-replay.md) | A CF file's grid mapping stops `replay`, although no job reads it | stops |
| [5152](5152-times-in-femtoseconds-are-refused.md) | Times called `t` are refused if their unit is fs | stops |
| [5153](5153-whole-seconds-on-the-time-axis-are-refused.md) | The time axis' own coordinate is refused if it holds integers | stops |
| [5154](5154-shift-raises-on-a-rank-with-part-of-the-window.md) | A shift still raises on a rank that holds only one of two moving axes | stops |
| [5155](5155-misspelt-shift-leaves-the-window-still.md) | A misspelt shift silently leaves a declared window's coordinates still | wrong |
| [5161](5161-lag-passes-over-a-failed-step-at-a-border.md) | After a redistribution or restart, a lag takes an older step for the one that failed | wrong |
| [5162](5162-dict-state-mixes-two-versions-of-a-module.md) | A dict's state mixes two versions of a module at a redistribution | wrong |
| [5163](5163-failed-leg-erases-a-dicts-state.md) | A dict's state is gone after one leg in which its analysis could not be built | lost |
| [5164](5164-edited-input-resets-a-running-recipe.md) | A file that is edited for the next batch job changes and resets the running recipe | lost |
| [5165](5165-refused-put-before-redistribute-stops-the-run.md) | One refused put just before a redistribution stops all analysis for the rest of the run | stops |
| [5166](5166-lost-step-takes-the-next-with-it.md) | A lost step costs a small lag one step more than it should | lost |
| [5167](5167-copied-array-ends-a-dict.md) | A dict that uses `copy.copy` of an array ends at a redistribution | stops |
| [5168](5168-kept-sliced-state-restarts-at-a-redistribution.md) | Under `--keep`, a sliced state starts afresh at a redistribution | lost |
| [5201](5201-variance-fails-at-the-planned-limit.md) | A variance that leaves a field fails every step at the planned limit | lost |
| [5202](5202-groupby-fails-at-the-planned-limit.md) | Means over regions pass the planned limit, or fail every step | lost |
| [5203](5203-packed-derivative-fails-at-the-planned-limit.md) | A derivative or window of a packed field fails every step at the planned limit | lost |
| [5204](5204-long-roll-is-refused-at-the-planned-limit.md) | A roll along a long axis is refused at the planned limit, and a gradient passes it | stops |
| [5205](5205-redistribution-fails-accepted-particle-steps.md) | A redistribution during a failover fails accepted steps of particles, if an alert has a higher priority | lost |
| [5206](5206-redistribution-loses-states-at-the-planned-limit.md) | At the planned limit, a redistribution loses the states of a recipe with many small analyses | lost |
| [5231](5231-derivative-overflows-before-its-mean.md) | A float32 `derivative` overflows before its mean, maximum or alert | wrong |
| [5232](5232-counter-called-t-wins-over-the-times.md) | A counter called `t` is taken for the times, beside a variable `time` | wrong |
| [5234](5234-array-scaled-in-place-is-masked.md) | An array that is scaled in place is still masked by its old range | wrong |
| [5235](5235-early-put-on-some-ranks-stops-all.md) | A put of the new blocks just before `redistribute` still stops the run | stops |
| [5236](5236-unwritten-integers-are-zeros.md) | `replay` reads unwritten integers as zeros in a variable-based series | wrong |
| [5237](5237-round-times-lose-to-dates-of-writing.md) | Times that are whole numbers lose to the dates of writing | wrong |
| [5238](5238-temperature-in-joules-is-taken-for-the-time.md) | A temperature `t` in J, ev or KeV is taken for the times | wrong |
| [5261](5261-edit-of-a-decorated-call-is-missed.md) | A state goes on after an edit to a `__call__` that has a library's decorator | wrong |
| [5262](5262-edit-of-a-quantitys-unit-is-missed.md) | A state goes on after an edit to the unit of an Astropy or unyt quantity | wrong |
| [5263](5263-new-variable-is-missed-in-a-copy.md) | A state goes on after a variable is set, if its function looks in a copy of `os.environ` | wrong |
| [5264](5264-removed-folder-is-missed.md) | A state goes on after a folder is removed whose presence it asks about | wrong |
| [5265](5265-new-name-in-a-listing-is-missed.md) | A state goes on although a listing gives a new name with a leading dot, or any new name under `os.fwalk` | wrong |
| [5266](5266-table-in-the-users-cache-is-missed.md) | A state goes on after a table under `~/.cache` has changed | wrong |
| [5267](5267-edits-that-no-digest-holds.md) | A state goes on after an edit to a default of an installed closure, a field's metadata, and other values that no digest holds | wrong |
| [5268](5268-comment-resets-a-vectorized-state.md) | A new comment resets a state whose function calls a `numba.vectorize` | lost |
| [5269](5269-threshold-in-a-helper-resets-a-state.md) | An edit to an alert's threshold in a helper module resets a state that does not use it | lost |
| [5270](5270-plan-passes-an-open-directory.md) | `plan --keep` passes a directory that everybody may write to, which `submit` then refuses | promise |
| [5271](5271-numba-signature-resets-every-state.md) | With one `@numba.njit(SIGNATURE)` in a recipe, a redistribution or a restart on other blocks resets every state | lost |
| [5272](5272-dashboard-mixes-a-restored-recording.md) | The dashboard of a recording mixes two runs after the directory is restored from another copy | wrong |
| [5273](5273-touched-file-is-never-compared-again.md) | After a `touch` during a run, or with a date in the future, a file's later edits no longer reset a state | wrong |
| [5302](5302-one-blocks-values-mix-decompositions.md) | A state or a lag of one block's values mixes decompositions | wrong |
| [5321](5321-restart-revives-a-dropped-clock.md) | A restart revives a new clock that the run had dropped | promise |
| [5322](5322-return-to-an-abandoned-run.md) | A return to an abandoned run follows the rollback | wrong |
| [5323](5323-unnamed-member-follows-another.md) | An unnamed member of a scan follows another | wrong |
| [5324](5324-mistaken-runs-push-a-state-out.md) | Mistaken runs push the true state out of memory | lost |
| [5341](5341-step-without-room-is-accepted-and-failed.md) | A step whose particles fit nowhere is accepted, and then fails | lost |
| [5342](5342-draining-job-skips-an-accepted-step.md) | A job that drains skips steps which its equals get | lost |
| [5343](5343-small-worker-passes-its-limit-after-a-loss.md) | After a loss, a small worker passes its planned limit | promise |
| [5361](5361-a-close-before-the-next-leg-counts-as-a-crash.md) | Ranks that close while their next leg is held up count as vanished | wrong |
| [5381](5381-top-of-a-product-picks-wrong-rows.md) | `top` by a float32 product picks the wrong rows | wrong |
| [5382](5382-long-openpmd-axis-kills-the-simulation.md) | An openPMD axis of over 65,536 points kills the simulation | stops |
| [5383](5383-upgrade-resets-states-of-meshes-with-unit-si.md) | An upgrade resets the states of float32 meshes with a `unitSI` | lost |
| [5401](5401-unloadable-replacement-takes-over.md) | A replacement that no worker can load takes the running recipe's place | lost |
| [5402](5402-pint-quantities-fail-every-step.md) | A function with quantities of a Pint registry fails every step | stops |
| [5403](5403-private-slot-cannot-be-loaded.md) | No worker can load a class that has a private name in `__slots__` | stops |
| [5404](5404-late-analysis-says-it-starts-afresh.md) | An analysis of `x[N:]` says that it starts afresh before its first step | promise |
| [5405](5405-table-of-an-empty-later-run.md) | A table comes back empty if a waiting simulation closes just before the running one | wrong |
| [5406](5406-countless-versions-crash-the-scheduler.md) | A job that asks for countless versions of its state crashes the scheduler | stops |
| [5407](5407-copies-on-python-3-14.md) | On Python 3.14, a copy lacks a class' annotations, and cannot hold a `partialmethod` | stops |
| [5421](5421-particle-job-ends-a-higher-jobs-generator.md) | Submitting a lower job that reads particles makes a higher job fail every later step | stops |
| [5422](5422-suspended-particle-job-blinds-an-alert.md) | A suspended analysis of particles makes an alert on a field skip every step for good | stops |
| [5423](5423-skipped-step-is-accepted-after-a-border.md) | Just after a redistribution or restart, a step whose particles find no room is still accepted | lost |
| [5424](5424-refused-put-at-a-repeated-time-mixes-steps.md) | A refused put just before the clock first repeats still mixes every later step | wrong |
| [5425](5425-dead-recorder-of-particles-blinds-an-alert.md) | Once the recorder of a particle recipe is killed, an alert skips every step, and `close` waits | stops |
| [5441](5441-crowded-ensemble-never-gets-a-run.md) | Simulations that start together fill the workers' places to wait, and none ever gets a run (from the fix of 4526) | stops |
| [5442](5442-late-halves-pass-for-a-later-simulation.md) | Unnamed ranks that are slow to reach the cluster pass for young ones, and a spliced run goes on (rest of 4508) | wrong |
| [5443](5443-waiting-joiner-stops-a-leg-on-a-full-disk.md) | On a full disk, a worker that waits to join makes the next redistribution stop every analysis (rest of 4523) | stops |
| [5444](5444-retiring-worker-stops-the-next-run-on-a-full-disk.md) | On a full disk, a retiring worker leaves between two runs, and the next run gets no analysis (rest of 4523) | stops |
| [5445](5445-survivor-of-a-crash-joins-the-restart.md) | A rank that outlives its aborted run is spliced with the restart, even under a name | wrong |
| [5446](5446-refusal-spreads-to-another-simulation.md) | The refusal of doubled ranks spreads for good to any unnamed simulation that starts meanwhile (from the fix of 4508) | stops |
| [5461](5461-edit-of-a-pint-unit-is-missed.md) | A state goes on after a unit of the recipe's Pint registry is redefined | wrong |
| [5462](5462-seeded-scan-fails-after-a-fault.md) | After any worker dies or joins, an analysis with a seeded generator fails every further step | lost |
| [5463](5463-option-resets-a-state-at-the-upgrade.md) | The upgrade resets a state whose recipe sets a library's option, though its values are the same | lost |
| [5464](5464-tidying-up-resets-states.md) | Removing old output folders, or an editor's swap file, resets states | lost |
| [5465](5465-font-size-gets-a-plot-refused.md) | A function that calls `plt.figure` is refused once the script has set a font size or a style | stops |
| [5466](5466-themes-colour-map-fails-every-step.md) | After `seaborn.set_theme()`, every step fails that calls `contour` or `imshow` | stops |
| [5467](5467-cached-property-gets-a-job-refused.md) | A job is refused once a trial call has filled a package's `cached_property` | stops |
| [5468](5468-application-registry-fails-every-step.md) | After `pint.set_application_registry`, every step fails with "different registries" | stops |
| [5469](5469-trial-call-gets-pillow-refused.md) | A function that uses Pillow is refused after a trial call, if the script imports Matplotlib | stops |
| [5470](5470-moved-directory-misses-an-earlier-leg.md) | A directory that is moved across a redistribution gets `missed` rows that the cluster still has | lost |
| [5471](5471-edit-behind-a-passed-module-is-missed.md) | A state goes on after a setting changes, if its function passes on a submodule or a module that it imports | wrong |
| [5472](5472-jax-constants-lose-their-precision.md) | With `jax_enable_x64`, a function's JAX arrays reach the workers as float32 | wrong |
| [5473](5473-librarys-upgrade-resets-states.md) | A new release of a library resets a state that uses its decorator or its type in an annotation | lost |
| [5481](5481-precision-leaks-between-traces.md) | A recipe that sets a precision after its first call is refused | stops |
| [5501](5501-later-file-loses-its-valid-range.md) | Missing values are data in a crop of several files, or in a group | wrong |
| [5502](5502-scaled-zarr-is-masked.md) | An array from Zarr, a group or SciPy that is scaled in place is still masked | wrong |
| [5503](5503-put-does-not-open-a-step.md) | A code that ends its steps by `BetweenStepPairs`, without `BeginStep`, has them merged into one | wrong |
| [5504](5504-held-outputs-wait-for-a-dead-cluster.md) | A later output stalls the simulation for twice `FirstWait` once the cluster has ended | promise |
| [5505](5505-float-iterations-win-over-the-times.md) | Iterations that are stored as floats win over a variable that is marked as the time | wrong |
| [5506](5506-whole-femtoseconds-lose-to-dates.md) | Whole times in fs, ps or µs lose to the dates of writing | wrong |
| [5507](5507-checkpoint-drops-a-new-beats-first-output.md) | The engine still drops the first regular output if a checkpoint follows it | lost |
| [5508](5508-restart-takes-the-checkpoint-before-the-stop.md) | A restart through the engine loses the last regular output, if a checkpoint came just before it | lost |
| [5521](5521-second-call-gets-a-changed-argument.md) | After a move, a function with noise that works in place is applied twice | wrong |
| [5522](5522-batched-noise-repeats-after-a-move.md) | Noise that is drawn for several steps at a time repeats after a move | wrong |
| [5523](5523-two-analyses-see-different-noise.md) | After a worker's crash, two analyses of one random sample see different samples | wrong |
| [5524](5524-lower-filter-blinds-a-higher-alert.md) | A lower job's selection of particles makes a higher alert skip every step | stops |
| [5525](5525-dask-spectrum-fails-at-the-planned-limit.md) | A spectrum by Dask in map fails every step at the planned limit | lost |
| [5527](5527-awkward-transform-fails-at-the-planned-limit.md) | The transform of a long line of awkward length fails every step at the planned limit | lost |
| [5541](5541-packages-colour-map-is-registered-twice.md) | A job that uses cmocean is refused if one of its colour maps is the default (from the fix of 5466; works in b4ebbfcf) | stops |
| [5542](5542-packages-quantities-have-another-registry.md) | A package's Pint constant and the script's have different registries, and every step fails (rest of 5468; works in b4ebbfcf) | stops |
| [5543](5543-state-with-a-quantity-fails.md) | A state that holds a Pint quantity fails every step after a restart, or at once with one's own registry (works in b4ebbfcf) | lost |
| [5544](5544-library-is-imported-before-its-environment.md) | The environment that a module of import_on_workers sets comes too late for JAX or Matplotlib (from da10b4b0; works in b4ebbfcf) | wrong |
| [5545](5545-busy-folder-is-taken-for-data.md) | An old folder that gains a file during the run no longer counts, so a state goes on after it is removed (5264 again, from the fix of 5464) | wrong |
| [5546](5546-slow-clock-aborts-a-running-simulation.md) | A later simulation whose clock is behind gets the running one aborted (from the fix of 5442; works in b4ebbfcf) | stops |
| [5547](5547-precision-after-an-import-gets-a-recipe-refused.md) | A recipe is refused if an import in it sets a precision, and it raises that later (rest of 5481; rare; works in b4ebbfcf) | stops |
| [5548](5548-list-of-settings-passes-for-a-registry.md) | A package's list of settings that starts empty is not compared, and the workers silently use their own (4613 again, from da10b4b0) | wrong |
| [5561](5561-new-time-step-revives-a-blow-up.md) | A blown-up state comes back in silence if the time step changes in an unrecorded batch job | wrong |
| [5562](5562-undecided-restart-resets-each-later-one.md) | After one undecided restart, each later batch job starts afresh too | lost |
| [5563](5563-run-without-a-step-resets-a-campaign.md) | A run that puts no step makes the next restart start afresh | lost |
| [5564](5564-imported-modules-input-changes-a-leg.md) | A redistribution takes up an edited file that a module reads as workers import it | wrong |
| [5565](5565-second-restart-follows-a-trial.md) | A restart follows a trial, though production had already restarted from that checkpoint | wrong |
| [5566](5566-lag-passes-over-a-failed-leg.md) | A lag reaches across a leg in which its analysis has failed | wrong |
| [5601](5601-capture-goes-after-32-legs.md) | A running job's only capture is gone after 32 redistributions, and is never listed as dropped | lost |
| [5602](5602-captures-raises-after-32-legs.md) | `job.captures()` raises `CaptureLost` for an idle client after 32 redistributions | stops |
| [5603](5603-late-shard-hangs-zipped-readers.md) | Zipped shards get no step if the ranks redistribute before the last reader has come | stops |
| [5604](5604-cut-at-a-redistribution-aborts-the-run.md) | A rank that is cut off at a redistribution is taken for dead, and a living run's jobs end | lost |
| [5605](5605-restarted-scheduler-strands-tcp-clients.md) | Restarting the scheduler after a takeover cuts off every connected `tcp://` client for good | stops |
| [5606](5606-retiring-workers-drop-a-streams-steps.md) | Retiring workers leave with a stream's unread steps | lost |
| [5607](5607-refused-job-ousts-a-higher-one.md) | A refused lower recipe ousts a running higher job at the next redistribution | stops |
| [5608](5608-refused-job-takes-a-higher-ones-memory.md) | A refused lower recipe takes a running higher job's memory at the next redistribution | stops |
| [5609](5609-cancel-forgets-its-last-step.md) | `cancel` says that no step was sent for a job, if the ranks redistribute meanwhile | wrong |
| [5621](5621-einsum-fails-after-a-redistribution.md) | A dict's map or scan with einsum, tensordot or a weighted mean fails after a redistribution | lost |
| [5622](5622-first-files-range-masks-the-later-ones.md) | The first file's valid range silently masks good values of the later files | wrong |
| [5623](5623-assigned-cells-are-masked.md) | Cells that an analyst has assigned to are still masked by the file's valid range | wrong |
| [5624](5624-transposed-file-loses-its-valid-range.md) | Missing values are data once a file that was opened with Dask is transposed | wrong |
| [5625](5625-series-of-netcdf4-cannot-be-read.md) | evaluate no longer reads a variable of netCDF4.MFDataset | stops |
| [5626](5626-write-to-a-diagonal-is-dropped.md) | In map, a write through einsum's diagonal or clip's positional out is silently dropped | wrong |
| [5627](5627-opened-file-is-read-again-in-a-new-leg.md) | An operand from an opened file silently takes the file's new values at a redistribution | wrong |
| [5628](5628-opened-file-is-read-again-after-a-crash.md) | A function's array from open_dataset changes its values when a worker crashes | wrong |
| [5629](5629-map-changes-behind-a-modules-variable.md) | A dict's map still changes its meaning at a redistribution, through a module's or a class's variable | wrong |
| [5630](5630-operand-from-h5py-ends-a-dict.md) | A small operand from h5py or netCDF4 ends a whole dict at the first redistribution | stops |
| [5631](5631-one-map-ends-a-whole-dict.md) | A constant that one map takes from a package gets the whole dict refused at a redistribution | stops |
| [5632](5632-reopened-output-loses-its-static-arrays.md) | The engine forgets its static arrays when a code closes its output and appends to it | stops |
| [5633](5633-equal-readers-with-einsum-are-refused.md) | Two readers of a stream that run the same script are refused if its map has an einsum | stops |
| [5634](5634-another-dask-fails-after-a-redistribution.md) | With another release of Dask on the analyst's side, a dict's plainest scan fails after a redistribution | lost |
| [5635](5635-lower-particles-shrink-a-higher-alerts-buffer.md) | With buffer_bytes, a lower job's particles make a higher alert skip steps | promise |
| [5641](5641-run-without-an-analysis-ends-its-readers.md) | `watch` ends, and tables raise KeyError, at a run that lacks one of a recipe's analyses | stops |
| [5642](5642-watch-misses-a-later-runs-alert.md) | `watch --on-alert` silently misses an alert that a recipe has only from a later run on | lost |
| [5643](5643-run-without-a-step-hides-rows-for-good.md) | A run that puts no step turns recorded rows into `missed` ones, and `--adopt` does not bring them back | hole |
| [5644](5644-plan-misjudges-restored-states.md) | `plan --keep` says that a state starts afresh, but the restart goes on from it | promise |
| [5645](5645-stop-under-a-paused-recorder-exits-well.md) | A recorder exits 0 after `tailrace stop`, although a whole run is not recorded | promise |
| [5671](5671-average-starts-afresh-under-its-old-since.md) | An average starts afresh in silence, if the restart's time passes over a run whose clock is ahead | wrong |
| [5681](5681-decimals-traps-stay-behind.md) | The traps of `decimal` do not reach the workers | promise |
| [5682](5682-two-deaths-of-a-helper-end-a-job.md) | Two deaths of a helper process at a redistribution end a job, with its states | lost |
| [5691](5691-selection-of-many-particles-fails.md) | A selection among many particles fails every accepted step | lost |
| [5692](5692-svd-in-map-fails-at-the-planned-limit.md) | An SVD in map fails every step at the planned limit | lost |
| [5693](5693-isin-with-a-large-table-fails.md) | np.isin with a table of millions fails every step at the planned limit | lost |
| [5694](5694-restored-state-takes-a-worker-over-its-limit.md) | A restored state takes a worker over its planned limit | promise |
| [5695](5695-frequent-saves-fill-the-workers.md) | Frequent saves fill the workers, which then kill their executors | promise |
| [5711](5711-second-stop-replaces-a-regular-output.md) | Through the engine, two stops between the same outputs put an irregular output in a regular one's place | wrong |
| [5712](5712-early-signal-loses-a-regular-output.md) | Through the engine, a signal soon after a restart loses the last regular output before it | lost |
| [5713](5713-one-mark-a-job-passes-for-none.md) | A chain with one checkpoint in each batch job starts afresh beside an earlier simulation | lost |
| [5714](5714-first-try-pushes-the-true-state-out.md) | With `time=`, three runs that forget `first_step` now push the true state out, if a short try came before it | lost |
| [5715](5715-spin-up-pushes-a-member-out.md) | A named member of a scan of four loses its state to the spin-up | lost |
| [5716](5716-binary-time-steps-reset-a-rollback.md) | A rollback's own restart starts afresh, if the time steps are powers of two | lost |
| [5717](5717-mistyped-step-leaves-a-rival.md) | After a run with a mistyped `first_step` that puts no step, a later restart with a gap starts afresh | lost |
| [5718](5718-watch-acts-on-an-old-alert.md) | `watch --start -1 --on-alert` runs its command for an alert of two runs ago | wrong |
| [5719](5719-watch-drops-a-named-alert.md) | `watch --analysis u --analysis v` drops `v` for good, if a replacement's first run lacks it | lost |
| [5720](5720-stop-hides-a-new-alert.md) | `watch --on-alert` exits 0 without a new analysis' alert, if the cluster is stopped soon after a short run | lost |
| [5721](5721-short-restart-drops-its-regular-output.md) | Through the engine, a restart with one regular output loses it, if outputs lie off the multiples | lost |
| [5731](5731-shared-seeded-call-counts-a-step-twice.md) | With no fault, a function that draws and remembers its steps counts one twice (from the fix of 5523; works in f548b603 and b4ebbfcf) | wrong |
| [5732](5732-seeded-probes-differ-between-analyses.md) | Probes that are picked once with a seed differ between analyses, and change at a move (from the fix of 5522; works in f548b603 and b4ebbfcf) | wrong |
| [5733](5733-seeded-warm-start-fails-every-step.md) | A solver with a seeded first guess and a warm start fails every step of its second call (from the fix of 5522; works in f548b603 and b4ebbfcf) | stops |
| [5734](5734-second-try-loses-the-last-step.md) | After a corrected put, a rank's last step is lost if another rank is over 30 s behind (from the fix of 5424; rare; works in f548b603 and b4ebbfcf) | lost |
| [5735](5735-truncated-series-of-netcdf4-gives-zeros.md) | evaluate reads on beyond the end of a truncated file of netCDF4.MFDataset (4819 again, with the fix of 5625) | wrong |
| [5736](5736-series-of-netcdf4-gets-wrong-times.md) | A variable of netCDF4.MFDataset gets step numbers for its times, and a whole one the first file's origin (rest of 5625) | wrong |
| [5737](5737-nan-to-num-with-a-zero-is-refused.md) | map refuses np.nan_to_num(a / b, 0), and no upgrade step says so (the cost of 5626; works in f548b603 and b4ebbfcf) | stops |
| [5738](5738-slice-of-noisy-blocks-has-other-noise.md) | A slice of noisy blocks has other noise than the whole, if their arrays lie on different ranks (rest of 5523; rare) | wrong |
| [5751](5751-touched-table-fails-every-later-leg.md) | A touch, a chmod or a hard link of a module's table fails every later leg | lost |
| [5752](5752-open-npz-changes-a-leg.md) | A redistribution still takes up an edited .npz that a module reads at its import | wrong |
| [5753](5753-sum-over-lagged-blocks-leaves-steps-out.md) | A state behind a lag that is summed over the blocks loses a step at each redistribution | hole |
| [5754](5754-picked-blocks-mix-on-slabs.md) | A state or a lag of picked blocks still mixes decompositions if the new blocks are slabs | wrong |
| [5755](5755-zipped-shards-stop-at-a-redistribution.md) | Zipped shards still stop at the first redistribution if their reader keeps up | stops |
| [5756](5756-isin-with-many-labels-skips-steps.md) | np.isin with a large unsorted table of labels is 30 times slower, and steps are skipped | hole |
| [5757](5757-large-module-slows-each-submit.md) | Each submit takes ten seconds if a module of import_on_workers has a large dict | promise |
| [5758](5758-scan-over-a-set-fails-after-a-redistribution.md) | A dict's scan over a set of names fails after a redistribution | lost |
| [5759](5759-svd-that-fitted-is-refused.md) | An SVD in map that used to fit its workers is now refused | stops |
| [5781](5781-slice-of-an-opened-file-keeps-its-changes.md) | A slice of open_dataset that a function changes in place stays changed for later steps (from the fix of 5628; works in f548b603 and b4ebbfcf) | wrong |
| [5782](5782-zarr-array-loses-its-name.md) | A read-only Zarr array has no name in a function's copy (from the fix of 5628; works in f548b603 and b4ebbfcf) | wrong |
| [5783](5783-engine-lends-statics-to-another-simulation.md) | The engine gives a process' second simulation the first one's static mask (from the fix of 5632; works in f548b603 and b4ebbfcf) | wrong |
| [5784](5784-engine-keeps-statics-of-other-blocks.md) | A simulation that puts all its arrays anew on other blocks is aborted for an overlap (from the fix of 5632; works in f548b603 and b4ebbfcf) | stops |
| [5785](5785-opened-patterns-end-a-dict-at-a-redistribution.md) | A dict with 20 small operands from open_dataset ends at a redistribution, with its states (from the fix of 5627; works in f548b603 and b4ebbfcf) | lost |
| [5786](5786-zarr-operand-resets-a-saved-state.md) | A saved state with a Zarr operand starts afresh, if an earlier call names that array too (from the fix of 5628; works in f548b603 and b4ebbfcf) | lost |
| [5787](5787-quantity-loses-its-system-of-units.md) | A Pint constant of a cgs registry gives SI base units on the workers (rest of 5402; no regression) | wrong |
| [5788](5788-default-quantity-is-moved-to-another-registry.md) | A pint.Quantity in a state fails every step, if the function also names a registry of its own (from the fix of 5402; rare; works in f548b603 and b4ebbfcf) | stops |
| [5789](5789-closed-dataset-is-locked-again.md) | Workers open and lock a closed netCDF file whose variables no function reads, so the simulation cannot append to it (from the fix of 5628; works in f548b603 and b4ebbfcf) | stops |
| [5801](5801-abandoned-clock-replaces-the-average.md) | An abandoned restart that went on from a stray time costs the corrected restart its whole average | lost |
| [5802](5802-furthest-member-takes-all-places.md) | A member of a scan of three loses its state, since the member that is ahead takes all places | lost |
| [5803](5803-spin-up-pushes-an-unnamed-member-out.md) | An unnamed member of a scan of four still loses its state to the spin-up | lost |
| [5804](5804-mistyped-run-with-a-step-leaves-a-rival.md) | After a run with a mistyped `first_step` that puts one step, a later restart with a gap starts afresh | lost |
| [5805](5805-stray-time-pushes-a-member-out.md) | A named member of a scan of four loses its average, if the last member ends with a stray time | lost |
| [5806](5806-leap-of-a-mistaken-run-passes-for-a-time-step.md) | A restart silently follows a run with a mistaken `first_step`, though its time lies ten steps before that run's | wrong |
| [5821](5821-merged-span-carries-a-checkpoint-too-far.md) | A merged span carries an old checkpoint's state over steps that it lacks | wrong |
| [5831](5831-engine-lends-statics-to-another-appended-output.md) | The engine still gives a second simulation the first one's static mask, if the program always appends | wrong |
| [5832](5832-scan-with-objects-as-keys-fails.md) | A dict's scan whose output has objects as keys fails after a redistribution | lost |
| [5833](5833-table-moved-into-place-changes-a-leg.md) | A redistribution takes up a module's table that was renamed into place, or its removal | wrong |
| [5834](5834-engine-keeps-a-part-of-a-static-array.md) | A simulation that appends after balancing only some ranks dies of a gap in a static array that nobody reads | stops |
| [5835](5835-chmod-fails-a-module-with-a-cache.md) | A chmod of a module's table still fails a dict's later legs if the module has a cache | lost |
| [5836](5836-map-changes-behind-a-base-class.md) | A dict's map still changes its meaning at a redistribution, through a base class's variable | wrong |
| [5837](5837-table-in-a-helper-slows-each-map.md) | Each map takes seconds to build if a helper module has a large table | promise |
| [5838](5838-window-of-blocks-mixes-decompositions.md) | A window of each block's values still mixes decompositions | wrong |
| [5839](5839-long-job-is-forgotten-as-it-ends.md) | A long job is forgotten as soon as it ends: its results stop silently at the first leg, and a killed run counts as closed | lost |
| [5840](5840-timed-function-fails-after-a-redistribution.md) | A dict's map that times itself and its blocks with one class fails after a redistribution | lost |
| [6001](6001-stale-contract-after-a-cut.md) | One healed cut loses accepted steps | lost |
| [6002](6002-kept-state-loses-a-short-leg.md) | A kept state loses steps after a short leg | lost |
| [6003](6003-run-without-a-step-is-a-rollback.md) | A run without a step is still a rollback | lost |
| [6004](6004-waiting-run-hides-results.md) | A simulation of another name hides all rows | lost |
| [6005](6005-sigterm-saves-nothing.md) | The recorder saves nothing on SIGTERM | lost |
| [6006](6006-early-redistribution-hides-a-time.md) | A restart that redistributes early follows the mistaken run | wrong |
| [6007](6007-scan-members-mix.md) | A member of a scan goes on from another's average | wrong |
| [6008](6008-a-function-silently-begins-again.md) | A tracker in `apply` silently begins again | wrong |
| [6009](6009-two-launches-of-one-name-are-spliced.md) | Two launches of one name are spliced | wrong |
| [6010](6010-retry-with-the-wall-clock-mixes-steps.md) | A refused put that is tried again with the wall clock's time mixes later steps | wrong |
| [6011](6011-crash-takes-up-an-edited-table.md) | After a crash, a module of `import_on_workers` silently reads its edited table | wrong |
| [6012](6012-flux-under-mpiexec-splices-two-jobs.md) | Two Flux jobs are spliced if `mpiexec` started Flux | wrong |
| [6013](6013-group-takes-step-numbers-for-times.md) | `evaluate` on a file's group takes step numbers for times | wrong |
| [6014](6014-moving-plane-keeps-its-place.md) | A plane of a moving field is shown at one place on every step | wrong |
| [6015](6015-banner-misleads.md) | The banner is green while a job is refused, and red for an old firing | wrong |
| [6016](6016-hopping-windows-never-meet-again.md) | Two hopping windows never meet again | stops |
| [6017](6017-function-inside-a-scans-initial.md) | A function inside a tuple of a scan's `initial` fails every step | stops |
| [6018](6018-openssl-of-the-system-and-of-conda.md) | A C code with the system's HDF5 cannot open a bridge from a conda Python | stops |
| [6019](6019-fips-mode.md) | Nothing connects on a machine in FIPS mode | stops |
| [6020](6020-flooded-link-causes-a-failover.md) | A flooded link causes a false failover | stops |
| [6023](6023-advice-that-gives-wrong-averages.md) | The refusal of `sel(time=)` gives advice that spoils an average | promise |
| [6024](6024-nfs-hides-a-new-contact-file.md) | NFS hides a new contact file | promise |
| [6025](6025-memory-high-is-ignored.md) | A control group's `memory.high` is ignored | promise |
| [6027](6027-dashboard-details.md) | The dashboard goes blank when zoomed on a moving window, and has wrong labels | promise |
| [6200](6200-new-submission-learns-late-of-changes.md) | A new submission says only at its first change that a function began again | wrong |
| [6220](6220-skipped-results-change-their-leg.md) | Old `skipped` results name another leg when they are read again | wrong |
| [6240](6240-open.md) | After a step without waiting, `wait_for_analysis` does not wait for a higher recipe | promise |
| [6241](6241-replacement-drops-a-partial-state.md) | A replacement just after a redistribution drops a partial state | lost |
| [6242](6242-two-results-for-a-step.md) | A replacement reports steps as skipped that the old job has served | wrong |
| [6280](6280-abandoned-request-comes-late.md) | A request that was given up takes effect after a later one | wrong |
| [6281](6281-executors-keep-their-results.md) | Executors keep the results that they have packed | promise |
| [6300](6300-trial-fills-a-memo-that-is-an-argument.md) | A trial call fills a memo that is passed as an argument | wrong |
| [6301](6301-elementwise-noise-that-no-trial-shows.md) | Elementwise noise that no trial shows is drawn again | wrong |
| [6302](6302-tally-inside-a-cache.md) | A tally or a generator inside a `functools.cache` is not watched | wrong |
| [6303](6303-node-of-a-datatree-takes-step-numbers.md) | A node of xarray's DataTree takes step numbers for times | wrong |
| [6320](6320-threads-get-several-launch-ids.md) | Threads of one process get several launch ids | stops |
| [6322](6322-rival-ranks-are-not-told-what-to-set.md) | Rival ranks are not told what to set | promise |
| [6323](6323-output-before-the-first-is-regular.md) | An output before `FirstOutput` counts as regular | wrong |
| [6340](6340-a-leg-starts-before-the-pins-of-the-last.md) | An analysis without state gives values from two versions of an imported file | wrong |
| [6341](6341-a-recipes-lazy-array-reads-another-file.md) | A recipe's lazy array gives numbers that no version of its file has | wrong |
| [6342](6342-an-operand-is-read-again-in-each-leg.md) | An operand that reads a file by itself is read again in each leg | wrong |
| [6343](6343-an-edit-shows-through-an-open-file.md) | An edit shows through a file that an import has kept open | wrong |
| [6360](6360-a-legs-id-names-no-run.md) | A later leg's id names no run | promise |
| [6361](6361-rows-are-hidden-in-silence.md) | A recipe without states has its rows hidden in silence | promise |
| [6400](6400-sigterm-never-ends-a-busy-recorder.md) | SIGTERM never ends a recorder whose checkpoints come faster than its saves | stops |
| [6401](6401-recorder-outside-the-allocation-saves-nothing.md) | A recorder outside the allocation does not save when the workers get SIGTERM | lost |
| [6402](6402-growing-capture-is-lost-at-the-time-limit.md) | A capture that still lacks later steps is lost at the time limit | lost |
| [6403](6403-watch-ends-at-an-early-replacement.md) | `watch` ends if its recipe is replaced before it has had a run | stops |
| [6440](6440-comment-added-while-the-program-runs.md) | A comment that is added while the analyst's program runs starts states afresh | promise |
| [6460](6460-a-loaded-zarr-dataset-is-refused-as-lazy.md) | A recipe with a loaded Zarr dataset is told to load it | promise |
| [6461](6461-a-librarys-own-notes-count-as-a-change.md) | A function that only reads is said to have changed its variables | promise |
| [6480](6480-a-recorder-ends-on-a-look-from-before-its-signal.md) | A recorder ends on a look at the cluster from before its signal | lost |
| [6520](6520-relieved-worker-seems-recovered.md) | A relieved worker's slow link seems to have recovered | promise |
| [6600](6600-order-of-a-slice-follows-other-jobs.md) | Another job can change the last bit of a sum, if the array is in neither C nor Fortran order | promise |
| [6640](6640-rank-moves-to-and-fro-for-ever.md) | The scheduler moves one rank to and fro for ever | stops |
| [6641](6641-cancelled-replacement-leaves-the-old-dict.md) | Cancelling a dict's replacement before it starts leaves the old dict running | promise |
| [6642](6642-close-declines-a-lower-offer.md) | A close declines a lower job's offer that every rank had voted for | promise |
| [6660](6660-a-member-has-another-launchs-parameters.md) | A member's results carry the parameters of another launch | wrong |
| [6661](6661-a-parameter-keeps-a-member-waiting.md) | A parameter that is not UTF-8 keeps a member waiting for ever | stops |
| [6662](6662-a-member-that-rolled-back-keeps-its-place.md) | A member that has rolled back keeps its place for ever | stops |
| [6680](6680-sums-take-longer-than-the-copy.md) | Sums on a rank take up to 2.5 times as long as the copy that they replace | promise |
| [6700](6700-a-rank-that-hangs-with-the-gil-is-never-silent.md) | A rank that hangs with the GIL never counts as silent | promise |
| [6701](6701-a-damaged-grant-stalls-a-link.md) | A damaged grant stalls a rank's bulk link | promise |
| [6720](6720-a-joined-step-goes-back-to-its-old-price.md) | A step that a new job has joined goes back to its old price | promise |
| [6721](6721-busy-workers-are-evicted-one-after-another.md) | Busy workers are evicted one after another | stops |
| [6722](6722-ranks-leave-a-busy-primary.md) | Ranks leave a primary that is only busy | stops |
| [6740](6740-dropped-legs-make-a-second-candidate.md) | A restart starts afresh, since a crashed run's old legs were dropped | promise |
| [6760](6760-a-single-element-is-read-before-it-lands.md) | A single element is read before it has landed | wrong |
| [6761](6761-compiling-executors-pass-the-planned-limit.md) | Executors that compile pass the planned limit | promise |
| [6780](6780-a-slow-lower-job-takes-the-room-for-particles.md) | A slow lower job takes a higher one's room for particles | promise |
| [6820](6820-waiting-analysis-blamed-for-a-hang.md) | An analysis that waited for workers is blamed for a hang | promise |
| [6825](6825-retiring-without-a-stand-in-drops-results.md) | Simulated workers without a stand-in retire with a finished job's results | lost |
| [6830](6830-waking-worker-is-evicted-by-an-old-count.md) | A worker that wakes is evicted for the pulses that it missed before | promise |
| [6835](6835-a-scheduler-that-was-cut-off-ends-a-stream.md) | A scheduler that was cut off takes a stream's reader for gone | promise |
| [6836](6836-an-invariant-counts-a-finished-pipeline.md) | The invariant of priorities counts a pipeline that has finished its run | promise |
| [6837](6837-the-judge-expects-a-wait-for-a-joining-recipe.md) | The judge expects ranks to wait for a recipe that joins their run | promise |
| [6940](6940-half-voted-invitation-holds-a-leg.md) | An invitation across a redistribution holds the next leg up for good | stops |
| [6960](6960-a-rank-ticks-while-its-mail-lies-unread.md) | A rank ticks while its mail lies unread | stops |
| [6980](6980-one-slow-step-moves-work-for-ever.md) | One slow step after each move calls for the next move | stops |
| [6981](6981-a-forfeited-state-counts-as-dropped.md) | After five faults, the simulator says that workers dropped the last copies of a forfeited state | promise |
| [7020](7020-stopping-scheduler-warns-of-a-lost-link.md) | A scheduler that is being stopped warns that a worker has lost a link | promise |
| [7060](7060-an-invited-recipe-holds-a-leg.md) | A recipe that cannot start holds the next leg up for 30 s | promise |
| [7080](7080-polling-a-receipt-takes-five-seconds.md) | Polling a receipt takes five seconds | promise |
| [7100](7100-two-roundings-of-one-function.md) | A sum is NaN or infinite where NumPy's and 0.7.0's are finite | wrong |
| [7101](7101-shared-sine-changes-a-sum.md) | Another reduction changes the last bits of a sum | promise |
| [7120](7120-alert-of-a-new-run-is-not-told.md) | An alert that fires or fails from a new run's first step is not told, if it did so as the last run ended | promise |
| [7121](7121-notify-exits-0-after-a-refusal.md) | `submit --notify` without `--keep` exits with 0 after a run for which its recipe was refused | promise |
| [7122](7122-cluster-is-lost-untold.md) | `--notify` says nothing of a run whose cluster is replaced, given up or stopped with its pool | promise |
| [7140](7140-others-may-write-the-kept-recipes.md) | A new cluster runs kept recipes that another user may have written | hole |
| [7141](7141-recorder-outlives-a-run-on-a-new-cluster.md) | A recorder never ends if the simulation closes just as its cluster is replaced | stops |
| [7160](7160-one-late-worker-holds-up-calm-ones.md) | One worker that stays late holds up the calm ones | stops |
| [7161](7161-the-stopwatch-misses-a-wait-for-a-core.md) | The checker's stopwatch misses a put's wait for a core | promise |
| [7180](7180-pickled-particles-do-not-load.md) | A `Particles` that 0.7.0 has pickled no longer loads | promise |
| [7181](7181-the-status-keeps-an-old-refusal.md) | `tailrace status` says that a job is refused, long after a corrected one has taken its place | promise |
| [7182](7182-missed-rows-of-a-leg-name-a-restart.md) | The missed rows of an old leg are put down to a restart that never happened | promise |
| [7200](7200-late-alert-skips-accepted-steps.md) | A late alert skips accepted steps after it has begun, if the ranks are cut off | promise |
| [7230](7230-grants-starve-behind-anothers-queue.md) | Grants starve a worker whose path has another's queue | promise |
| [7340](7340-a-declined-offer-leaves-its-tile-off-the-books.md) | A declined offer leaves its tile off the books | promise |
| [7410](7410-a-running-recipe-begins-with-a-skip.md) | A recipe that ranks no longer wait for is `running`, and then begins with a skip | promise |
| [7411](7411-a-sum-of-a-transposed-view-overruns-put.md) | A rank's sum of a transposed view overruns `put` | promise |
| [7412](7412-the-generator-gives-up-on-an-unconfirmed-submit.md) | The generator's analysts give up on a submit that a lost scheduler had listed | promise |
| [7450](7450-plan-passes-static-arrays-that-the-bridge-refuses.md) | `plan` passes static arrays that the bridge refuses | stops |
| [7480](7480-lower-job-turns-sums-into-elements.md) | A lower job turns a higher one's sums into elements, and costs it steps | promise |
| [7500](7500-a-thinned-alert-delays-elements.md) | An alert that reads every n-th step delays the other analyses | speed |
| [7501](7501-lower-summaries-delay-a-higher-job.md) | A slow lower job that reads only summaries delays a higher job | promise |
| [7530](7530-a-later-piece-overtakes-an-earlier-step.md) | A later step's piece overtakes the last piece of an earlier step | slow |
| [7540](7540-paused-workers-are-given-up-for-a-new-cluster.md) | Paused workers' states are given up for a new cluster | lost |
| [8001](8001-a-paused-clusters-dict-is-given-up.md) | A paused cluster's dict is given up for a new cluster without a job | lost |
| [8004](8004-a-lower-recipe-lacks-accepted-steps.md) | After an orderly SIGTERM, a lower recipe lacks accepted steps | lost |
| [8006](8006-a-forgotten-first-step-erases-the-state.md) | A forgotten `first_step` erases the last state of a chain | lost |
| [8007](8007-rollbacks-use-up-the-places.md) | Rollbacks use up the places in memory | lost |
| [8008](8008-unknown-parent-costs-the-state.md) | Naming a parent that the directory never saw costs the state | lost |
| [8012](8012-values-of-blocks-stay-those-of-the-first-leg.md) | Values for each block stay those of the first leg, and nothing says so | wrong |
| [8015](8015-a-table-raises-from-the-33rd-run.md) | A job's table raises from the 33rd run on | stops |
| [8019](8019-a-fresh-copy-takes-steps-out-of-order.md) | A fresh copy of a function takes two steps in the wrong order | wrong |
| [8020](8020-errors-cover-too-seldom-at-a-stop.md) | Errors cover the truth too seldom at a stop | wrong |
| [8021](8021-powers-in-sums.md) | `np.power` in a sum differs from NumPy at the ends of the range | wrong |
| [8022](8022-a-faulty-replacement-between-runs-wins.md) | A replacement that raises wins if it comes between two runs | stops |
| [8027](8027-killed-schedulers-cancel-an-innocent-job.md) | Four killed schedulers get an innocent job cancelled | lost |
| [8028](8028-walled-scheduler-ends-a-stream.md) | A scheduler behind a wall with some workers may end a healthy stream | stops |
| [8031](8031-balance-moves-ranks-off-equal-workers.md) | The balance moves ranks off workers that are as good as the others | promise |
| [8033](8033-budget-misjudges-a-longer-path.md) | The budget misjudges a path that has become longer, and clocks that differ | promise |
| [8035](8035-damaged-links-are-called-an-overload.md) | Damage on all the ranks' links gives no result, and the status blames an overload | promise |
| [8036](8036-many-blocks-overrun-put.md) | Many blocks overrun the bound on `put` | promise |
| [8037](8037-a-used-process-fails-steps-for-memory.md) | A used process fails accepted steps that a new one would finish | lost |
| [8040](8040-a-worker-passes-its-planned-limit.md) | A worker passes its planned limit while the translator runs | promise |
| [8042](8042-latest-has-no-timeout.md) | `job.latest` has lost its timeout | promise |
| [8046](8046-benched-holders-are-fenced-at-once.md) | A new cluster erases paused workers that were retiring | lost |
| [8047](8047-recorder-falls-behind.md) | With many analyses and frequent legs, the recorder falls minutes behind | lost |
| [8048](8048-fips-python-refuses-blake2.md) | A Python in FIPS mode refuses BLAKE2 | stops |
| [8049](8049-old-chunks-are-planned-at-the-largest-size.md) | At the planned limit, a crash and a redistribution suspend an analysis | promise |
| [8101](8101-two-machines-notice-a-silent-one-late.md) | On two machines, a silent one takes 2 s to notice | promise |
| [8102](8102-a-healed-cut-stops-results.md) | After a cut has healed, results stop for 8 s | stops |
| [8103](8103-a-retirement-leaves-one-copy.md) | A retirement leaves one copy beside a benched worker | lost |
| [8201](8201-list-of-arrays-kills-the-simulation.md) | A list of arrays kills the simulation | stops |
| [8202](8202-structured-particles-drop-messages.md) | Particles in a structured array make a rank drop its worker's messages | stops |
| [8203](8203-packed-slices-share-their-scales.md) | Two packed slices of one array wipe each other out | wrong |
| [8204](8204-crash-at-exit-in-llvm.md) | A simulation crashes at its exit while the rank compiles a sum | stops |
| [8205](8205-sum-over-short-axes-overruns-put.md) | A sum over short axes overruns every put | promise |
| [8206](8206-first-sum-with-ghosts-overruns-put.md) | The first sum of a vector field with ghost cells overruns `put` | promise |
| [8207](8207-sum-of-two-orders-overruns-put.md) | A sum over a C array times a Fortran array overruns every put | promise |
| [8208](8208-put-waits-for-llvm.md) | `put` waits while LLVM is loaded | promise |
| [8209](8209-uncompiled-sum-stops-every-job.md) | A low job's sum that a rank cannot compile stops every job | stops |
| [8210](8210-packing-nan-overruns-put.md) | Packing a field with NaN overruns every put | promise |
| [8211](8211-view-of-a-buffer-scrambles-later-steps.md) | One put of a view of a lent buffer scrambles the later steps | wrong |
| [8301](8301-one-long-interval-gives-a-tiny-error.md) | One long interval gives a tiny error, and stops the run | wrong |
| [8302](8302-an-instability-passes-for-convergence.md) | An instability passes for convergence | wrong |
| [8305](8305-pca-of-a-localised-mode.md) | The PCA of a localised mode is far too large | wrong |
| [8307](8307-correlation-time-is-too-long.md) | `correlation_time` is a third too long | wrong |
| [8401](8401-a-backup-is-filled-with-the-undone-run.md) | A backup is filled with the run that it was to undo | wrong |
| [8402](8402-a-renamed-folder-starts-afresh.md) | A campaign whose folder was renamed starts afresh | lost |
| [8403](8403-new-cluster-deletes-checkpoints.md) | Replaced clusters make a full directory delete the true checkpoints | lost |
| [8404](8404-a-removed-adopt-still-adopts.md) | An `--adopt` that was removed still adopts | wrong |
| [8405](8405-new-cluster-makes-two-candidates.md) | A replaced cluster gives a plain chain two candidates | lost |
| [8406](8406-a-restart-starts-afresh-beside-good-saves.md) | A restart starts afresh beside good saves | lost |
| [8407](8407-a-lost-state-is-found-out-by-losing-a-step.md) | An orderly end of all workers loses an accepted step | lost |
| [8408](8408-another-python-stops-the-chain.md) | Another minor version of Python stops the chain | stops |
| [8409](8409-new-cluster-pins-a-state.md) | Each replacement of the cluster pins a state for good | promise |
| [8410](8410-a-new-directory-inherits-the-old-campaign.md) | A new directory inherits the campaign before it | lost |
| [8411](8411-merged-gaps.md) | From the ninth gap on, a value names steps that it has | wrong |
| [8501](8501-sigterm-to-two-pool-commands-leaves-members-without-a.md) | SIGTERM to two pool commands leaves members without a recorder | lost |
| [8502](8502-a-time-limit-kills-the-recorders-that-are-saving.md) | A time limit kills the recorders that are saving | lost |
| [8503](8503-a-cancel-just-after-the-homes-loss-leaves-results.md) | A cancel just after the home's loss leaves results unrecorded | lost |
| [8504](8504-member-never-returns-to-a-restarted-pool.md) | A running member never returns to a pool that is started again | stops |
| [8506](8506-a-lower-jobs-full-disk-keeps-a-safety-alert.md) | A lower job's full disk keeps a safety alert out of new members | stops |
| [8507](8507-a-derivative-without-keep-blocks-the-queue.md) | A derivative without `keep` blocks the queue | stops |
| [8508](8508-renaming-the-results-between-two-batches-stalls-the-pool.md) | Renaming the results between two batches stalls the pool | stops |
| [8509](8509-one-refused-member-makes-pool-table-fail-for-all.md) | One refused member makes `Pool.table` fail for all | stops |
| [8510](8510-sigterm-to-one-machine-drops-a-finished-members-results.md) | SIGTERM to one machine drops a finished member's results | lost |
| [8511](8511-a-paused-pool-command-goes-on-beside-its-successor.md) | A paused pool command goes on beside its successor | promise |
| [8512](8512-one-newcomer-drops-the-results-of-two-members.md) | One newcomer drops the results of two members | lost |
| [8513](8513-other-users-can-read-and-replace-a-pools-recipes.md) | Other users can read and replace a pool's recipes | hole |
| [8514](8514-a-colleague-cannot-open-a-scans-results.md) | A colleague cannot open a scan's results | promise |
| [8515](8515-cluster-lost-is-sent-for-a-member-that-closed.md) | `cluster-lost` is sent for a member that closed normally | promise |
| [8516](8516-a-paused-watch-never-tells-of-a-member-that.md) | A paused watch never tells of a member that came and went | untold |
| [8517](8517-cancelling-a-kept-job-makes-every-running-member-hold.md) | Cancelling a kept job makes every running member hold its place | stops |
| [8518](8518-an-edit-from-another-processor-resets-a-members-state.md) | An edit from another processor resets a member's state | lost |
| [8519](8519-dead-member-holds-the-next-pools-place.md) | Members of a lost allocation hold the next pool's places for ever | stops |
| [8601](8601-submit-notify-exits-before-a-slow-alerts-last-firing.md) | `submit --notify` exits before a slow alert's last firing | untold |
| [8602](8602-an-alert-that-hangs-alone-is-never-called-blind.md) | An alert that hangs alone is never called blind | untold |
| [8604](8604-a-second-alert-in-one-analysis-waits-out-the.md) | A second alert in one analysis waits out the quiet time | promise |
| [8605](8605-engine-lends-a-static-array-to-another-file.md) | A second case gets the first one's static array, although it goes to another file | wrong |
| [8607](8607-engine-stalls-for-a-slow-analysis.md) | A slow analysis stalls the simulation at a pause in its outputs | promise |
| [8608](8608-engine-dies-of-a-struct.md) | A struct variable kills the simulation | stops |
| [8609](8609-engine-units-of-one-rank.md) | An array whose `units` only rank 0 defines is not served | stops |
| [8612](8612-stop-never-reaches-a-code-that-reopens.md) | `StopSignal` never reaches a code that reopens its output | lost |
| [8614](8614-engine-error-holds-the-simulation.md) | After an error the engine holds the simulation for 30 s | promise |
| [8615](8615-one-result-that-cannot-be-unpickled-ends-all-notices.md) | One result that cannot be unpickled ends all notices | untold |
| [8616](8616-engine-ranks-forms-no-run.md) | `Ranks`, used as the manual says, forms no run | stops |
| [8617](8617-replay-skips-steps-of-a-long-analysis.md) | `replay` lets an analysis of the highest priority skip steps | lost |
| [8618](8618-a-redistribution-reorders-a-slow-alert-and-hides-a.md) | A redistribution reorders a slow alert, and hides a firing | wrong |
| [8619](8619-replay-takes-a-missing-source-for-zeros.md) | `replay` plays zeros for a missing source of an HDF5 virtual dataset | wrong |
| [8620](8620-a-late-watch-takes-an-earlier-legs-new-firing.md) | A late watch takes an earlier leg's new firing for history | untold |
| [8702](8702-ninth-slow-worker-is-never-relieved.md) | Of ten slow workers, two are never relieved | stops |
| [8703](8703-each-retired-worker-ends-an-epoch.md) | Each retired worker ends another epoch | stops |
| [8801](8801-spectrum-doubles-its-last-frequency.md) | `spectrum` doubles its last frequency for some lengths | wrong |
| [8802](8802-under-condas-python-notify-sends-nothing.md) | Under conda's Python, `--notify` sends nothing | untold |
| [8803](8803-rank-may-not-run-generated-code.md) | A rank that may not run generated code never serves a mean | stops |
| [8807](8807-a-stray-file-in-a-pools-queue-holds-places.md) | A stray file in a pool's queue holds places for good | stops |
| [8808](8808-conda-llvmlite-in-a-cpp-rank.md) | A C++ rank gets no step if llvmlite comes from conda-forge | stops |
| [8809](8809-a-command-that-cannot-start-ends-all-notices.md) | A command that cannot start ends all notices | untold |
| [8810](8810-one-member-in-a-latin-1-locale-stops-the.md) | One member in a Latin-1 locale stops the whole pool | stops |
| [8851](8851-a-restarted-members-page-hides-its-past-and-its.md) | A restarted member's page hides its past and its firings | wrong |
| [8852](8852-a-hung-member-is-green-on-the-scans-page.md) | A hung member is green on the scan's page | wrong |
| [8853](8853-one-silent-cluster-makes-the-whole-scans-page-stale.md) | One silent cluster makes the whole scan's page stale | promise |
| [8854](8854-a-live-member-whose-alert-has-fired-is-not.md) | A live member whose alert has fired is not marked | wrong |
| [8855](8855-after-a-clusters-replacement-all-earlier-steps-count-as.md) | After a cluster's replacement, all earlier steps count as skipped | wrong |
| [8856](8856-killed-member-looks-finished.md) | In a recorded scan, a killed member looks like one that finished | promise |
| [8857](8857-after-a-new-token-the-dashboards-token-file-is.md) | After a new token, the dashboard's token file is out of date | promise |
| [8858](8858-an-alerts-ring-is-drawn-on-the-wrong-plane.md) | An alert's ring is drawn on the wrong plane | promise |
| [8951](8951-a-woken-scheduler-brings-a-stopped-recipe-back.md) | A woken scheduler brings a stopped recipe back | promise |
| [8952](8952-pause-outlasts-the-time-limit.md) | The pause after a failed save outlasts the time limit | lost |
| [8956](8956-a-stop-during-a-stall-leaves-the-recipe.md) | A stop during a stall of the file system leaves the recipe | promise |
| [9001](9001-a-run-without-a-program-has-no-results.md) | A run that ends during its recipe's backlog gets no result at all | promise |
| [9003](9003-types-of-values-are-not-attributes.md) | The manual's `tailrace.analyses.Alert` raises after a plain import | promise |
| [9004](9004-a-pool-serves-no-member-on-the-newest-pythons.md) | A pool serves no member on the newest Pythons | stops |
| [9101](9101-engine-splices-outputs-after-an-empty-rank.md) | Two outputs are spliced into one step, once a rank has been empty | wrong |
| [9102](9102-engine-particles-takes-no-star.md) | `Particles` takes no `*` | stops |
| [9103](9103-engine-large-static-array.md) | One large static array ends the whole live output | stops |
| [9104](9104-the-search-for-a-limit-crashes-schedulers.md) | A peek at ten particles crashes the scheduler and two stand-ins | stops |
| [9106](9106-add-worker-raises-after-a-failover.md) | `LocalCluster.add_worker` raises while a stand-in leads | promise |
| [9107](9107-an-alert-whose-window-never-fills-is-never-called.md) | An alert whose window never fills is never called blind | untold |
| [9108](9108-a-leg-without-room-cuts-down-the-top-job.md) | Lower readers of particles get the top job's analyses suspended for a leg | lost |
| [9109](9109-engine-pairs-arrays-of-different-outputs.md) | Arrays of different outputs are paired | wrong |
| [9110](9110-replay-hides-skipped-particles.md) | `replay` exits with 0, although steps were skipped | promise |
| [9201](9201-a-launch-without-a-step-relabels-a-members-results.md) | A launch without a step relabels a member's results | wrong |
| [9202](9202-saving-a-members-state-makes-the-pool-drop-its.md) | Saving a member's state makes the pool drop its results | lost |
| [9203](9203-a-copy-of-a-pools-folder-ends-the-originals.md) | A copy of a pool's folder ends the original's members | lost |
| [9204](9204-adopt-is-dropped-if-the-simulation-comes-first.md) | `--adopt` is dropped if the simulation reaches the new cluster first | lost |
| [9205](9205-a-named-campaign-of-0-6-starts-afresh.md) | A campaign that 0.6.0 ran under a name starts afresh after the upgrade | lost |
| [9206](9206-a-restored-directory-is-overruled-by-the-idle-job.md) | A directory that was restored from a backup is overruled by its idle job | lost |
| [9207](9207-a-member-whose-state-was-saved-by-hand-restarts.md) | A member whose state was saved by hand restarts without it | lost |
| [9208](9208-a-stopped-pool-refuses-the-next-scans-submit.md) | A stopped pool refuses the next scan's submit | promise |
| [9209](9209-keep-into-the-pools-own-folder-locks-the-pool.md) | `--keep` into the pool's own folder locks the pool out | stops |
| [9210](9210-a-left-in-adopt-takes-an-abandoned-state.md) | An `--adopt` that stays in the script takes an abandoned run's state | wrong |
| [9211](9211-a-spent-adopt-gets-the-recipe-refused.md) | A spent `adopt` gets a recipe refused on a new cluster | stops |
| [9212](9212-changing-a-pools-kept-job-drops-steps-from-running.md) | Changing a pool's kept job drops steps from running members' states | lost |
| [9213](9213-a-cancel-in-one-member-is-undone-and-its.md) | A cancel in one member is undone, and its results leave the table | wrong |
| [9214](9214-the-way-back-from-a-blow-up-hides-good-rows.md) | The unattended way back from a blow-up hides good rows | lost |
| [9215](9215-an-unmounted-directory-passes-for-an-empty-one.md) | A directory that the workers have not mounted passes for an empty one | lost |
| [9216](9216-a-scans-results-silently-lack-a-member-that-has.md) | A scan's results silently lack a member that has lost a file | wrong |
| [9217](9217-a-restart-that-adopts-stays-an-orphan.md) | A restart that adopts the states which it was offered stays an orphan | lost |
| [9290](9290-a-dict-takes-the-room-for-a-higher-jobs-largest-task.md) | A dict takes the room for the largest task of a higher job that is between two programs | stops |
| [9301](9301-a-renamed-pool-forgets-its-members.md) | A renamed pool forgets its members once its old name is used again | lost |
| [9302](9302-a-seat-from-an-earlier-release-stalls-the-pool.md) | A seat that 0.8.0 has left stalls the pool | stops |
| [9303](9303-an-unwatched-analysis-is-called-blind.md) | An analysis that is not watched is called blind | promise |
| [9304](9304-a-member-from-before-the-submit-is-called-blind.md) | A member that had ended before the submit is called blind | promise |
| [9305](9305-slurms-time-limit-signals-a-pool-twice.md) | Slurm's time limit signals a pool twice, which kills its recorders | lost |
| [9306](9306-a-restarted-member-on-a-dead-machine-is-called-finished.md) | A restarted member on a dead machine is called finished | promise |
| [9307](9307-a-cancel-after-a-lost-home-leaves-a-recording-nameless.md) | A cancel after a home's loss leaves a recording nameless | hole |
| [9402](9402-refused-replacement-ends-the-recorder.md) | A replacement that is refused at a restart ends the old recipe's recorder | lost |
| [9403](9403-new-cluster-promotes-an-untried-replacement.md) | A new cluster lets an untried replacement take over | stops |
| [9404](9404-recorder-leaves-early-after-a-refused-replacement.md) | After a refused replacement, a recorder leaves without the later legs' rows | lost |
| [9501](9501-a-step-is-published-again-with-another-value.md) | A step is published again with another value | wrong |
| [9502](9502-a-recorder-that-is-signalled-as-it-starts-saves-nothing.md) | A recorder that gets SIGTERM as it starts saves nothing | lost |
| [9601](9601-engine-skips-the-outputs-after-a-pause.md) | The engine skips the outputs after a pause, although the analysis is idle | lost |
| [9701](9701-solver-that-holds-the-gil-skips-steps-with-sums.md) | A solver that holds the GIL skips steps that have sums | promise |
| [9702](9702-narrowed-sums-exceed-buffer-bytes.md) | Sums of narrowed elements exceed `buffer_bytes` | promise |
| [9800](9800-a-link-test-runs-on-through-an-epoch.md) | A test of a link runs on through an epoch, and floods it | stops |
| [9900](9900-higher-sum-lacks-room-beside-slow-lower-sums.md) | A higher job that sums skips steps beside a lower job's slow sums | promise |
| [9940](9940-granted-copies-pass-the-memory-limit.md) | Large results take a worker past its limit on starved cores | promise |
| [9960](9960-no-stand-in-before-the-first-heartbeat.md) | A scheduler that is lost before its first heartbeat is never replaced | stops |
| [9961](9961-a-stale-vacancy-replaces-a-sound-scheduler.md) | A stand-in replaces a sound scheduler as its worker returns from a cut | promise |
| [9965](9965-a-sound-state-starts-afresh-for-an-undivided-axis.md) | A sound state starts afresh for an axis that no run divides | lost |
| [10000](10000-a-second-alert-skips-for-a-lower-flood.md) | A second alert skips nearly every step because of a lower job | untold |
| [10001](10001-static-arrays-wait-behind-a-lower-flood.md) | The top job's static arrays wait behind a lower flood | untold |
| [10002](10002-a-higher-flood-starves-second-copies.md) | Beside a higher flood, a lower job's second copies never move | stops |
| [10003](10003-a-top-job-with-a-lag-skips-for-a-lower-flood.md) | A top job with a lag skips most steps because of a lower flood | promise |
| [10050](10050-notify-calls-an-alert-on-a-spectrum-blind.md) | `--notify` calls a sound alert on a spectrum blind | untold |
| [10051](10051-notify-is-silent-about-results-that-it-missed.md) | `--notify` is silent about results that it has missed | untold |
| [10052](10052-the-engine-invents-a-time.md) | The engine gives a step without `time` its number, among true times | wrong |
| [10100](10100-a-capture-is-cut-short-for-good.md) | After SIGTERM a recorder cuts captures short for good | lost |
| [10101](10101-a-folder-is-renamed-on-a-living-cluster.md) | A folder that is renamed between two runs of one cluster loses states | lost |
| [10102](10102-a-pool-starts-a-worker-after-sigterm.md) | At a time limit a pool starts workers after its SIGTERM | lost |
| [10201](10201-returning-link-passes-on-old-rates.md) | A slow link passes its test on rates from before it was slow | stops |
| [10202](10202-manual-asks-for-too-few-files.md) | The manual asks for too few open files | stops |
| [10250](10250-a-seal-benches-workers-for-a-second-of-silence.md) | Any seal benches the workers that have been silent for a second | stops |
| [10251](10251-a-sound-worker-is-benched-for-a-starved-one.md) | A sound worker is benched in favour of a starved one | stops |
| [10350](10350-a-lower-jobs-hang-takes-a-higher-ones-room.md) | A lower job's hang moves ranks to where a higher job's particles have no room | promise |
| [10400](10400-a-replacement-ousts-a-job-that-has-yet-to-start.md) | A replacement ousts a job that has yet to start in its run | promise |
| [10401](10401-promised-sums-turn-into-elements.md) | Steps that were promised as sums are sent as elements | promise |
| [10450](10450-a-paused-watcher-tells-of-trouble.md) | A paused watcher tells of a stall or a lost cluster | promise |
| [10451](10451-sigterm-to-the-agents-alone-saves-nothing.md) | SIGTERM to a pool's agents alone saves nothing | lost |
| [10452](10452-a-paused-home-cancels-the-next-job.md) | A paused home cancels a job's successor | lost |
| [10453](10453-changes-of-a-job-count-as-crashes.md) | A pool counts the changes of a job as crashes | promise |
| [10454](10454-plan-with-keep-crashes.md) | `tailrace plan --keep` crashes | stops |
| [10500](10500-a-recorder-leaves-with-an-outdated-copy.md) | After SIGTERM a recorder leaves with an outdated copy of a capture | lost |
| [10501](10501-a-restart-invents-a-time.md) | The engine gives a restart's first step without `time` its number | wrong |
| [10502](10502-a-refusal-for-a-missing-directory-stands.md) | A refusal for a missing directory stands when the directory is back | stops |
| [10550](10550-ranks-wait-in-a-held-workers-lobby.md) | Ranks wait in the lobby of a worker that is held down | stops |
| [10551](10551-a-reset-strands-a-step-behind-the-gil.md) | A reset strands a step while the solver holds the GIL | promise |
| [10600](10600-a-cut-off-machine-stays-home.md) | In a full pool, a machine that is cut off stays its members' home | lost |
| [10601](10601-a-member-is-moved-from-the-side-that-serves-it.md) | A pool moves a member away from the side of a cut that serves it | stops |
| [10602](10602-a-pool-gives-a-worker-its-second-signal.md) | A pool gives a retiring worker its second signal | lost |
| [11000](11000-false-blind-after-a-leg.md) | `--notify` calls a sound alert on a spectrum blind after each redistribution | untold |
| [11001](11001-a-restarted-recorder-tells-no-firing.md) | A killed `submit --keep --notify` that is run again tells nothing of a firing in between | untold |
| [11003](11003-a-failing-window-is-told-as-warmup.md) | An alert on a window that fails is told as `warmup`, and a second one not at all | untold |
| [11006](11006-a-brief-stop-sends-no-signal.md) | A `stop` that is true on one step sends no `StopSignal` if its analysis is behind | untold |
| [11007](11007-legs-wait-for-a-silent-worker.md) | After a worker has gone silent, every later redistribution takes 1 to 3 s more | promise |
| [11010](11010-a-rerun-recorder-takes-missed-rows-for-told.md) | A recorder that is run again takes `missed` rows for results that were told | untold |
| [11050](11050-contract-raises-for-sums-at-a-priority.md) | `job.contract` raises for a job with sums whose priority is not 0 | promise |
| [11052](11052-engine-holds-the-code-at-a-second-pause.md) | At a second pause, the engine holds the code for a slow analysis without state | promise |
| [11053](11053-sketch-publishes-wrong-modes-at-new-points.md) | After a change of its points, a sketch publishes modes that are far off | wrong |
| [11054](11054-engine-holds-a-late-rank-at-a-pause.md) | After a pause, the engine holds a late rank for all of `FirstWait` | promise |
| [11102](11102-upgrade-steps-omit-the-kept-recipes.md) | The upgrade steps do not say that 0.8.0's kept recipes are left out | promise |
| [11103](11103-a-restarted-pool-retires-the-last-workers.md) | A pool that is restarted late retires a member's workers for good | stops |
| [11200](11200-a-leg-waits-for-jobs-in-line.md) | A leg waits 30 s for recipes that are in line behind an invited job | promise |
| [11201](11201-an-outage-uses-up-the-wait-for-equals.md) | An outage at the start of a leg uses up the wait for equal jobs | promise |
| [11202](11202-the-check-of-machines-forgets-coming-steps.md) | The simulator's check of machines forgets the admitted steps that are yet to be put | none |
| [11203](11203-an-agreed-invitation-leaves-its-tiles-off-the-books.md) | An invitation that is agreed to and passed over leaves its tiles off the books | promise |
| [11204](11204-the-judge-blames-a-step-that-a-dead-rank-never-put.md) | The judge blames ranks for a step that a dead rank never put | none |
| [11205](11205-the-status-says-that-one-worker-is-left.md) | The status says that one worker is left, although several serve | promise |
| [11206](11206-a-value-names-a-skipped-step-as-a-gap.md) | After a restart and a quick redistribution, a value names a skipped step as a gap | promise |
| [11251](11251-a-new-launch-draws-the-recorder-across-a-cut.md) | A recorder hands over to one that has already left | lost |
| [11301](11301-a-growing-wave-passes-for-convergence.md) | A growing wave passes for convergence | wrong |
| [11500](11500-a-new-cluster-counts-accepted-steps-as-skipped.md) | A new cluster counts a few accepted steps as skipped | wrong |
| [11550](11550-the-engine-refuses-appends-to-a-numbered-file.md) | The engine refuses a program that numbers its files rightly, and appends to them | stops |
| [11551](11551-a-replacements-firing-waits-for-the-old-alert.md) | A replacement's firing is not told until the replaced alert has caught up | untold |
| [11600](11600-openpmd-0.16-cannot-reopen-an-iteration.md) | With openpmd-api 0.16, a series of several iterations cannot be read | stops |
| [11650](11650-a-tool-asks-about-its-own-output.md) | A step that tidies its own outputs with a shell tool loses its state at a restart | promise |

## Intended: 2

| Number | Bug | Harm |
|---|---|---|
| [8032](8032-lately-busy-worker-loses-its-work-in-a-pause.md) | A worker that was busy and then pauses for 3 s loses its work | promise |
| [11005](11005-ranks-wait-for-a-lower-jobs-backlog.md) | After a redistribution, `wait_for_analysis` waits for a lower job's backlog | promise |
