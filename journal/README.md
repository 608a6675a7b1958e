# Journal

One file for each key decision: the problem, the options with their numbers, what failed, and why we chose. Figures here
are those that a decision rested on, often from a busy machine. Today's are in [docs/performance.md](../docs/performance.md).
Each bug has [an entry of its own](bugs/INDEX.md), and designs that lost lie beside the entries that link to them.

## Read these first

1. [Why not Dask's scheduler](own-scheduler.md), and [one graph for all steps](one-graph-for-all-steps.md).
2. [What `put` costs](stall.md), and [how ranks agree on a skip](admission.md).
3. [How an accepted step outlives its rank](accepted.md), and [who leads](leadership.md).
4. [How memory is reserved and lent](ledger.md), and [how all jobs read a piece once](one-scan.md).
5. [Why a restart states its parent](stated-parents.md), and [how one seed tries all features](one-generator.md).

## The rank

| Entry | Question |
|---|---|
| [sums-after-put.md](sums-after-put.md) | Why does a rank sum after `put`, and with an interpreter? |
| [sums-in-a-thread.md](sums-in-a-thread.md) | How do a rank's sums hold up neither `put` nor a higher job? |
| [counting-in-put.md](counting-in-put.md) | Is a small `put` slower than in 0.8.0, and what makes the slowest one slow? |
| [stall.md](stall.md) | What does `put` cost beyond its copy? |
| [rank-costs.md](rank-costs.md) | What does a rank pay, once `put` no longer waits? |
| [quiet-rank.md](quiet-rank.md) | How does a rank get through a step with one waking of Python? |
| [put-in-c.md](put-in-c.md) | How does a put run without Python, and why had three stalls risen? |
| [word-to-proceed.md](word-to-proceed.md) | When should a rank's elements leave, and what is the floor of its sending? |
| [standing-votes.md](standing-votes.md) | How does a rank vote for steps that it has not been offered? |
| [put-without-a-lock.md](put-without-a-lock.md) | A `put` without a lock |
| [copy-and-survey.md](copy-and-survey.md) | Can an alert's survey share the copy's loop? |
| [summaries.md](summaries.md) | What may a rank reduce, and how does an alert pass the transfer? |
| [sums-on-ranks.md](sums-on-ranks.md) | How do ranks send partial sums, and when does that pay? |
| [sums-within-the-copy.md](sums-within-the-copy.md) | Which sums keep up with the copy in the worst layout? |
| [gpu-arrays.md](gpu-arrays.md) | How does `put` take arrays on a GPU, with none to try it on? |
| [packed.md](packed.md) | Sixteen bits for each value |
| [reservations.md](reservations.md) | How does `put` keep its bound when the contract changes? |
| [late-buffers.md](late-buffers.md) | When a promised step gets its buffer |
| [allreduce.md](allreduce.md) | What a solver with an allreduce loses |
| [gil-failover.md](gil-failover.md) | How does a failover finish while the solver holds the GIL? |
| [several-blocks.md](several-blocks.md) | Who has to know that a rank holds several blocks of one array? |
| [moving-windows.md](moving-windows.md) | Moving windows |
| [stated-steps.md](stated-steps.md) | Which step is the put after a refused one? |
| [launch-ids.md](launch-ids.md) | Which ranks belong together, also under nested launchers? |
| [joining.md](joining.md) | Ranks join through workers, and arrays share one decomposition |
| [endings.md](endings.md) | How a run has ended |

## Links

| Entry | Question |
|---|---|
| [shared-openssl.md](shared-openssl.md) | Which OpenSSL makes the tags? |
| [transport.md](transport.md) | How do 48 MB get from a rank to a worker? |
| [links.md](links.md) | How do pieces go out while the solver holds the GIL, and what does a link's end prove? |
| [pump.md](pump.md) | Who reads a store's links, and what is left of its Python? |
| [grants.md](grants.md) | How does a worker keep a full link's queue short, at no cost to a calm one? |
| [budget.md](budget.md) | How much may a worker grant on a path whose round trip changes, and that others share? |
| [one-control.md](one-control.md) | Can one simple control replace the budget, the turns and the windows? |
| [grants-on-real-links.md](grants-on-real-links.md) | Do grants and quick suspicion hold on separate machines? |
| [where-the-time-goes.md](where-the-time-goes.md) | At full size, how long is each phase of a step beside its limit, and why are the last machines last? |
| [the-tail.md](the-tail.md) | Would a flood carry more if fast machines ran further ahead, and which control of the links carries most between machines? |
| [full-links.md](full-links.md) | How do small messages and commits get past bulk data on a full link? |
| [full-width.md](full-width.md) | What do mild faults cost with 256 workers, and 4,096 or 16,384 ranks? |
| [batches.md](batches.md) | When is a batch of joining or retiring workers complete, and how does a machine go and return as a whole? |
| [lost-packets.md](lost-packets.md) | The cost of a lost packet |
| [cheap-tags.md](cheap-tags.md) | Where does a tag go, and whose AES-GCM do native threads call? |
| [short-digests.md](short-digests.md) | How cheap can a tag be without AVX-512, and what is the floor of receiving? |
| [tags.md](tags.md) | Forged bytes, and what authenticating every link costs. **Partly superseded** by `cheap-tags.md`. |
| [damage.md](damage.md) | Damaged bytes |
| [late-messages.md](late-messages.md) | What may come late on an old link? |
| [gateway.md](gateway.md) | An analyst with one port |

## Workers and kernels

| Entry | Question |
|---|---|
| [engines.md](engines.md) | Which analyses share a process, and what happens when that fails? |
| [one-scan.md](one-scan.md) | How do several jobs read a piece once, and what does following its bytes gain? |
| [compiled-kernels.md](compiled-kernels.md) | Should LLVM compile the kernels, and how do their bits stay the same anywhere? |
| [translator.md](translator.md) | Where does LLVM run, so that no plan has to grow? |
| [native-countdown.md](native-countdown.md) | How much of the Python for each rank and job can go, and which slow functions can join the scan? |
| [the-stores-python.md](the-stores-python.md) | Where does a store's CPU time go, and why does the ranks' pause stay? |
| [where-a-workers-time-goes.md](where-a-workers-time-goes.md) | Where does a worker's time go, beside its floor, and what stands in the way of each goal? |
| [many-small-ranks.md](many-small-ranks.md) | What do many small ranks cost a worker, and why did that fall by only 6%? |
| [executors.md](executors.md) | What runs an analysis, and how is it kept from harming others? **Partly superseded** by `engines.md`. |
| [task-batching.md](task-batching.md) | A task for each piece, or one batch for each worker? **Partly superseded** by `one-scan.md`. |
| [kernels.md](kernels.md) | Tiled NumPy or native kernels? |
| [tiled-kernels.md](tiled-kernels.md) | How are elementwise chains run without large temporaries? |
| [chains-in-registers.md](chains-in-registers.md) | Chains that stay in registers. **Superseded** by `compiled-kernels.md`. |
| [chains-that-reduce.md](chains-that-reduce.md) | Chains that widen, broadcast and reduce. **Superseded** by `compiled-kernels.md`. |
| [data-path.md](data-path.md) | Passes over memory, and one machine of the target |
| [core-budget.md](core-budget.md) | Where does a worker's core go, and what limits the top rate? |
| [huge-pages.md](huge-pages.md) | What else was tried to get more from each core? |
| [intake-cost.md](intake-cost.md) | What does a store spend on taking pieces in, and under a flood? |
| [wakings.md](wakings.md) | What a store's step costs, and why |
| [small-pieces.md](small-pieces.md) | What limits the rate and the alert on 1 MiB pieces? |
| [small-steps.md](small-steps.md) | Small steps from end to end |
| [small-steps-0.9.md](small-steps-0.9.md) | Why did a worker use one of its two cores, and what keeps small steps behind SST's? |
| [all-steps.md](all-steps.md) | All steps on one machine of the target |
| [large-state-path.md](large-state-path.md) | The path of a large state |
| [rebuilt-blobs.md](rebuilt-blobs.md) | How little can a large state send its standby, and who computes the rest? |
| [sharing.md](sharing.md) | How do analyses share work without sharing a PCA's fate? |
| [wide-graphs.md](wide-graphs.md) | What makes a wide PCA, a halo and a 3-D FFT cheaper? |
| [programs-as-templates.md](programs-as-templates.md) | Programs as templates |
| [concurrent-apply.md](concurrent-apply.md) | Running a slow `apply` on several workers |

## Admission, memory and priorities

| Entry | Question |
|---|---|
| [rooms-for-particles.md](rooms-for-particles.md) | How do the priorities share a worker's room for particles? |
| [admission.md](admission.md) | How do ranks agree on a skip without waiting for each other? |
| [offers.md](offers.md) | Offers that never change, one for each priority |
| [verdicts.md](verdicts.md) | Who gets a step, and what is its rank told? |
| [credit.md](credit.md) | How is one job kept from hurting another? |
| [ledger.md](ledger.md) | Reserving memory, and lending the rest |
| [intermediate-values.md](intermediate-values.md) | What must the plan count of a step's own values? |
| [lean-budget.md](lean-budget.md) | How does the main job fit into half the memory? |
| [priorities.md](priorities.md) | How does an ordinary user's worker give its core to the urgent analysis? |
| [crowds.md](crowds.md) | What do a hundred small jobs cost, and why were equal workers called slow? |
| [hung-or-long.md](hung-or-long.md) | Is a task hung, or only long? |
| [stragglers.md](stragglers.md) | One rule for slow and hung workers |
| [calling-back.md](calling-back.md) | How does a worker stop a step that is already in the ranks' sockets? |
| [slow-machines.md](slow-machines.md) | Relieving any number of slow machines, each as a whole, and only if they cause skips |
| [capacity.md](capacity.md) | How do ranks leave a slow worker, and why is a failover not local? |
| [provisional-steps.md](provisional-steps.md) | Skipping a step whose particles find no room |
| [full-windows.md](full-windows.md) | How does a window fill under overload, and stay cheap? |
| [what-is-slow.md](what-is-slow.md) | Saying what is slow |
| [plan.md](plan.md) | Planning a run without a cluster |

## Faults

| Entry | Question |
|---|---|
| [giving-up.md](giving-up.md) | Why does only evidence or consent give a worker up? |
| [accepted.md](accepted.md) | How can an accepted step outlive its rank, if each byte travels once? |
| [second-copy.md](second-copy.md) | Where is a piece's second copy? |
| [state-copies.md](state-copies.md) | How often is carried state copied? |
| [recovery.md](recovery.md) | Where does an analysis resume after a fault? |
| [evidence.md](evidence.md) | When may the cluster give a rank or a copy up? |
| [half-put-steps.md](half-put-steps.md) | What becomes of a step that only some ranks put? |
| [suspicion.md](suspicion.md) | Who is evicted when two processes cannot hear each other? |
| [who-serves.md](who-serves.md) | Who serves, and how long a silence may last |
| [pulses.md](pulses.md) | How is a silent fault noticed in 0.4 s, without evicting a busy worker? |
| [excuses.md](excuses.md) | How is a busy worker told from a lost one? |
| [patience.md](patience.md) | Can timeouts that follow mistakes replace the excuses? |
| [cheap-installs.md](cheap-installs.md) | What does a new epoch leave alone? |
| [an-epochs-second.md](an-epochs-second.md) | Where does an epoch's second go? |
| [leadership.md](leadership.md) | Who leads |
| [ahead-of-the-log.md](ahead-of-the-log.md) | When an epoch may begin without its entry in the leadership log. |
| [takeover.md](takeover.md) | What may a scheduler believe after it has been out of touch? |
| [living-clusters-files.md](living-clusters-files.md) | Why a removed, restored or copied contact file or log no longer ends a cluster. |
| [racks.md](racks.md) | Racks, as failure groups |
| [silent-holders.md](silent-holders.md) | Going on while both holders are silent |
| [longest-silences.md](longest-silences.md) | Which faults silence an alert the longest? |
| [retiring.md](retiring.md) | Retiring a worker, and stopping a cluster |
| [sigterm.md](sigterm.md) | What happens when the analysis allocation ends? |
| [cluster-replacement.md](cluster-replacement.md) | How do analyses outlast their cluster, or both holders of a state? |

## The scheduler and its jobs

| Entry | Question |
|---|---|
| [own-scheduler.md](own-scheduler.md) | Why not Dask's scheduler, and how does ours stay quiet? |
| [control-plane.md](control-plane.md) | Fewer messages for each step |
| [broadcasts.md](broadcasts.md) | How does a placement reach every worker without the scheduler sending it to each? |
| [differences.md](differences.md) | Placements as differences |
| [fan-in.md](fan-in.md) | Fan-in: coordinators, the status, and resuming |
| [long-turns.md](long-turns.md) | Shorter turns of the scheduler |
| [amendments.md](amendments.md) | How do jobs, even huge ones, come and go without disturbing the others? |
| [serving-and-proposed.md](serving-and-proposed.md) | How does one record describe a job and its replacement, and what does an unchanged job or an old leg cost? |
| [types-in-place-of-texts.md](types-in-place-of-texts.md) | How did legs, reasons and stored formats get types, and what do old legs still cost? |
| [one-record-for-each-job.md](one-record-for-each-job.md) | How the programs of a job fit together, from leg to leg. **Partly superseded** by `serving-and-proposed.md`. |
| [redistribution.md](redistribution.md) | Redistributing blocks in the middle of a run |
| [traced-once.md](traced-once.md) | How does a job keep its meaning when the ranks redistribute? |
| [first-builds.md](first-builds.md) | How does a job keep its first build through a redistribution? **Superseded** by `traced-once.md`. |
| [one-feed.md](one-feed.md) | How do `job.results`, `watch`, the dashboard and the recorder follow a job? |
| [retained-results.md](retained-results.md) | How are a day's results retained, and served to many readers? |

## The language and its analyses

| Entry | Question |
|---|---|
| [one-graph-for-all-steps.md](one-graph-for-all-steps.md) | How does one traced step serve a whole run? |
| [numpy-calls.md](numpy-calls.md) | How does a NumPy call keep NumPy's meaning? |
| [labels.md](labels.md) | Where do axis names and coordinates live, and how do they leave the ranks? |
| [alignment.md](alignment.md) | How do two labelled arrays meet? |
| [lags-and-windows.md](lags-and-windows.md) | How are earlier steps kept for lags and windows? |
| [dask-arrays.md](dask-arrays.md) | Which kind of Dask array does an analyst's function get? |
| [groups.md](groups.md) | How are regions of any form reduced? |
| [particle-language.md](particle-language.md) | Particles in the language |
| [particle-transport.md](particle-transport.md) | Particles from the rank to the executor |
| [pca.md](pca.md) | How is the PCA kept exact, and how does POD stay spread out? |
| [sketch.md](sketch.md) | How does the POD of a whole field run without state of its size? |
| [time-statistics.md](time-statistics.md) | When can an average's error be trusted? |
| [new-clocks.md](new-clocks.md) | What does an average do when the time goes back? |
| [reacting.md](reacting.md) | How does a result reach rank 0, where are the steps before an event, and how does a peek find its state? |
| [streams.md](streams.md) | Whole steps for outside programs |

## Analysts' code

| Entry | Question |
|---|---|
| [one-copy-for-each-call.md](one-copy-for-each-call.md) | One copy for each call |
| [fresh-copies.md](fresh-copies.md) | How does plain Python keep state, and how does a function that begins again say so? |
| [observed-reads.md](observed-reads.md) | Observed reads, and one rule for when a state goes on |
| [pinned-imports.md](pinned-imports.md) | How does every import in a run get the same files? |
| [values-or-refusal.md](values-or-refusal.md) | What becomes of lazy arrays and Pint's quantities in a copy? |
| [noise-from-facts.md](noise-from-facts.md) | Which random numbers does a copy of a function get? |
| [noise-by-step.md](noise-by-step.md) | Noise that follows from the step. **Superseded** by `noise-from-facts.md`. |

## Campaigns, recordings and scans

| Entry | Question |
|---|---|
| [restored-recipes.md](restored-recipes.md) | What may a recipe from the cluster before do? |
| [campaigns.md](campaigns.md) | How do analyses outlive a run, and know their own state again? |
| [state-identity.md](state-identity.md) | When is a saved state the same analysis' state? |
| [details-of-values.md](details-of-values.md) | Units, decorators and other details count for a state |
| [stated-parents.md](stated-parents.md) | Which run does a restart follow, and which results does it hide? |
| [parent-runs.md](parent-runs.md) | Which run a restart follows. **Superseded** by `stated-parents.md`. |
| [places-for-states.md](places-for-states.md) | Whose states does memory keep? |
| [partial-states.md](partial-states.md) | A partial state on other ranks |
| [recording.md](recording.md) | How does a recording survive its recorder? |
| [recording-files.md](recording-files.md) | What does a recording cost in files, and how does it survive its disk? |
| [checked-recordings.md](checked-recordings.md) | How does a recording show that it is damaged, or was copied while it grew? |
| [pool.md](pool.md) | Who gives a scan's members their clusters, and when may one be stopped? |
| [slurm.md](slurm.md) | How does a chain of batch jobs run unattended? |

## Connectors, commands and the dashboard

| Entry | Question |
|---|---|
| [engine-files.md](engine-files.md) | Which files make one run? |
| [embedding.md](embedding.md) | How do C and Fortran reach the Python bridge? |
| [fortran-arrays.md](fortran-arrays.md) | How do Fortran's axes appear to the analyst? |
| [bundle.md](bundle.md) | A bundle for the start of C and Fortran ranks |
| [adios2-engine.md](adios2-engine.md) | How does a code get in without a change of source? |
| [engine-errors.md](engine-errors.md) | How can the ADIOS2 engine never cost a run? |
| [engine-beat.md](engine-beat.md) | Which outputs are regular, if the engine does not guess? |
| [engine-steps.md](engine-steps.md) | Which outputs of a code are steps? **Partly superseded** by `engine-beat.md`. |
| [replay.md](replay.md) | How does saved output get into a cluster? |
| [one-reader.md](one-reader.md) | How do `replay` and `evaluate` get the same values and times from a file? |
| [valid-ranges.md](valid-ranges.md) | Does a valid range count for xarray's arrays? |
| [command-line.md](command-line.md) | What parses the commands, and what writes their JSON? |
| [notifications.md](notifications.md) | Who tells a physicist that the run has died? |
| [live-view.md](live-view.md) | How does the dashboard get its data? |
| [dashboard-states.md](dashboard-states.md) | When may the dashboard be green, and how does it hold a whole campaign? |
| [demo-solver.md](demo-solver.md) | What stands in for the simulation? |

## Figures

| Entry | Question |
|---|---|
| [cost-of-fixes-0.9.md](cost-of-fixes-0.9.md) | What do the fixes after 0.8.0 cost the main job, and ten jobs under faults? |
| [figures-of-0.8.md](figures-of-0.8.md) | The figures of 0.8.0: beside SST, at full width, and under faults |
| [speed-goals-0.9.md](speed-goals-0.9.md) | Which of the speed goals of 0.9.0 were reached, and what stands in the way of the others? |
| [figures-of-0.9.md](figures-of-0.9.md) | The figures of 0.9.0: beside 0.8.0, the first version and SST |
| [figures-of-the-engine.md](figures-of-the-engine.md) | What did the engine, the pump and the sums gain on a quiet host, step by step? |
| [figures-of-0.7.md](figures-of-0.7.md) | The figures of 0.7.0 |
| [earlier-figures.md](earlier-figures.md) | Figures from before 0.7.0 |
| [headline-figures.md](headline-figures.md) | How does 0.5.0 compare with 0.4.0 and SST, run by run? |
| [baseline.md](baseline.md) | Which commit are later versions measured against? |
| [cost-of-the-rules.md](cost-of-the-rules.md) | Did the rules that replaced the guesses slow the main job? |
| [cost-of-redesigns.md](cost-of-redesigns.md) | What did checksums, reservations, final offers and stand-ins cost? |
| [cost-of-fixes.md](cost-of-fixes.md) | What did the fixes of 0.6.0 cost the simulation, run by run? |
| [large-runs.md](large-runs.md) | What did the runs on hundreds of machines teach? |
| [rack-loss.md](rack-loss.md) | A rack loses power, on separate machines |

## Checks

| Entry | Question |
|---|---|
| [testers/](testers) | What did those who tried to break the fixes and rules since `b4ebbfcf` find, what held, and which leads are left? |
| [one-generator.md](one-generator.md) | How does one seed try all features together, and what does it find? |
| [judging-what-a-value-covers.md](judging-what-a-value-covers.md) | A simulated campaign whose values list their steps. **Superseded** by `one-generator.md`. |
| [promises-restored.md](promises-restored.md) | Which promises that 0.8.0 had weakened hold again, and which are open bugs? |
| [steady-tests.md](steady-tests.md) | How are the tests that fail by chance found? |
| [changed-fault-tests.md](changed-fault-tests.md) | Are the fault tests that 0.6.0 changed still as strict? |
| [unattended-checks.md](unattended-checks.md) | Do the promises hold with nobody there? |
| [a-night-alone.md](a-night-alone.md) | Does the cluster get through a night alone? |
| [last-checks.md](last-checks.md) | What do the long checks say of the released source, and which leads are left? |
| [last-checks-0.7.0.md](last-checks-0.7.0.md) | What the last checks of 0.7.0 showed |
| [steps-left-behind.md](steps-left-behind.md) | Was "Saved" broken when ranks left steps behind? |
| [no-step-accepted-for-a-minute.md](no-step-accepted-for-a-minute.md) | Why was no step accepted for a minute? |
| [missed-rows-in-the-kept-check.md](missed-rows-in-the-kept-check.md) | Why did the long check of `--keep` run out of time? |
| [a-newcomers-test.md](a-newcomers-test.md) | A newcomer's test of 0.7.0 |
| [an-outsiders-test.md](an-outsiders-test.md) | An outsider's test of sizing, diagnosis, recipes and the ADIOS2 engine |
| [physicists-recipes.md](physicists-recipes.md) | An independent attempt with physicists' recipes |

## The source and its history

| Entry | Question |
|---|---|
| [size-of-the-source.md](size-of-the-source.md) | Where are the lines of the source, and what would a smaller one cost? |
| [fewer-mechanisms.md](fewer-mechanisms.md) | Which mechanisms could be deleted or merged, and why do the others stay? |
| [names.md](names.md) | What are things called, and what were they called in the older entries? |
| [readable-manual.md](readable-manual.md) | How did the manual lose over a quarter of its words, and where did its details go? |
| [earlier-releases.md](earlier-releases.md) | What the releases up to 0.6.0 added and fixed |
