#!/bin/bash
# Runs a simulation and its analysis cluster in one allocation. From a folder that all nodes share,
# with Tailrace's environment active:
#
#   sbatch --nodes=9 side_by_side.sbatch follow.py ./drift 1000
#
# The analysis script and the simulation each get the contact file as their first argument.
#
# With KEEP, the analysis is a recipe, whose results and states go to that directory. With LINKS too, the job
# is the first of a chain, in which each takes over from the one before until the simulation has finished:
#
#   KEEP=results LINKS=7 sbatch side_by_side.sbatch modes.py ./restarting.py 100000
#
# With ANALYSIS_CORES, every node simulates, and the analysis runs on those cores of each:
#
#   ANALYSIS_CORES=56-63 sbatch --nodes=8 side_by_side.sbatch follow.py ./drift 1000
#
# Run with bash in place of sbatch, it only prints the plan for a recipe. PLAN has further options for that:
#
#   KEEP=results PLAN='--array phi=float64:96x64 --ranks 4' bash side_by_side.sbatch modes.py ./restarting.py
#SBATCH --job-name=tailrace
#SBATCH --nodes=2
#SBATCH --exclusive
#SBATCH --time=00:30:00
#SBATCH --signal=USR1@180
#SBATCH --no-kill
#SBATCH --requeue
#SBATCH --open-mode=append
set -euo pipefail

analysis=${1:?usage: sbatch side_by_side.sbatch ANALYSIS.py SIMULATION [ARGUMENT...]}
simulation=${2:?name the simulation after the analysis script}
arguments=("$@")
shift 2
: "${ANALYSIS_CORES:=}" "${ANALYSIS_NODES:=${ANALYSIS_CORES:+${SLURM_JOB_NUM_NODES:-}}}"
: "${INTERFACE:=ib0}" "${ANALYSIS_NODES:=1}" "${WORKERS_PER_NODE:=4}" "${WORKER_MEMORY:=4GB}" "${LOCAL_DIR:=}"
: "${RANKS_PER_NODE:=4}" "${CHECKPOINT_S:=60}" "${FINISH_S:=120}" "${KEEP:=}" "${LINKS:=1}" "${PLAN:=}"

plan() {
    local options
    read -ra options <<<"$PLAN"
    tailrace plan "$analysis" ${KEEP:+--keep "$KEEP"} --memory-limit "$WORKER_MEMORY" \
        --workers $((ANALYSIS_NODES * WORKERS_PER_NODE)) --machines "$ANALYSIS_NODES" "${options[@]}" "$@"
}
if [[ -z ${SLURM_JOB_ID:-} ]]; then
    plan
    exit
fi

# One member of a job array has the array's own id, which Slurm's commands take to mean all members.
export this_job=$SLURM_JOB_ID
if [[ ${SLURM_ARRAY_JOB_ID:-} == "$SLURM_JOB_ID" ]]; then this_job+=_$SLURM_ARRAY_TASK_ID; fi

say() { echo "$(date '+%F %T') job $SLURM_JOB_ID: $*" >&2; }
# Slurm's controller may be away for minutes, and its commands give up much sooner.
squeue() { until command squeue "$@"; do sleep 2; done; }
about_job() { squeue --noheader --states=all --jobs="$this_job" --format="$1"; }
commas() { (IFS=, && echo "$*"); }
lines() { printf '%s\n' "$@"; }
# Each step has --overlap, or on a shared node it would wait for the other to end.
step() { srun --overlap --no-kill=off "$@"; }

# The last nodes analyse and the rest simulate. A single node does both. Slurm runs this script on the first
# node, so that must not be a node whose loss the job should survive.
mapfile -t nodes < <(scontrol show hostnames "$SLURM_JOB_NODELIST")
if [[ $ANALYSIS_CORES && ! $ANALYSIS_CORES =~ ^[0-9]+(-[0-9]+)?(,[0-9]+(-[0-9]+)?)*$ ]]; then
    say "ANALYSIS_CORES=$ANALYSIS_CORES is no list of cores, such as 28-31,60-63"
    exit 2
elif ((${#nodes[@]} > 1 && ANALYSIS_NODES >= ${#nodes[@]} + (${#ANALYSIS_CORES} > 0))); then
    say "ANALYSIS_NODES=$ANALYSIS_NODES leaves none of ${#nodes[@]} nodes to the simulation"
    exit 2
fi
first_analysis_node=$((${#nodes[@]} > 1 ? ${#nodes[@]} - ANALYSIS_NODES : 0))
analysis_nodes=("${nodes[@]:first_analysis_node}")
simulation_nodes=("${nodes[@]:0:first_analysis_node ? first_analysis_node : 1}")

# Each leaf switch of Slurm's topology counts as a rack. This prints a line for each, the fullest first: how many
# of its nodes could analyse, its name, and those nodes.
list_racks() {
    local rack list own
    scontrol show topology | sed -n 's/^SwitchName=\(\S*\) Level=0 .*Nodes=\(\S*\).*/\1 \2/p' |
        while read -r rack list; do
            mapfile -t own < <(scontrol show hostnames "$list" | grep -xFf <(lines "${nodes[@]:1}"))
            echo "${#own[@]} $rack ${own[*]}"
        done | sort -rn | awk '!seen[$3]++' # A rack may have a second switch.
}
# If several racks can each give an equal share of the analysis nodes, those come from as many as can. Otherwise
# no rack is named, since a few nodes would have to hold the second copies of all the others.
mapfile -t racks < <(list_racks)
rack_count=$(lines "${racks[@]}" | awk -v wanted="$ANALYSIS_NODES" '$1 * NR >= wanted { n = NR } END { print n + 0 }')
declare -A rack_of=()
if ((rack_count > 1 && ANALYSIS_NODES > 1)); then
    for ((index = 0; index < ANALYSIS_NODES; index++)); do
        read -ra fields <<<"${racks[index % rack_count]}"
        analysis_nodes[index]=${fields[-1 - index / rack_count]}
        rack_of[${analysis_nodes[index]}]=${fields[1]}
    done
    mapfile -t simulation_nodes < <(lines "${nodes[@]}" | grep -vxFf <(lines "${analysis_nodes[@]}"))
elif ((${#racks[@]} > 0 && ANALYSIS_NODES > 1)); then
    say "the analysis nodes cannot be spread evenly over racks, so the loss of a rack would not be survived"
fi

# On shared nodes, each rank gives up the analysis' cores from those that Slurm has bound it to. The scheduler
# and the recorder run on the first of the analysis nodes, which is therefore not the script's own.
cores_in() { for range in ${1//,/ }; do seq "${range%-*}" "${range#*-}"; done; }
off_analysis_cores() {
    local own
    own=$(cores_in "$(sed -n 's/^Cpus_allowed_list:\s*//p' /proc/self/status)" |
        grep -vxFf <(cores_in "$ANALYSIS_CORES") | paste -sd,)
    exec taskset --cpu-list "${own:?a rank is bound to no core outside ANALYSIS_CORES}" "$@"
}
as_analysis=() as_simulation=()
if [[ $ANALYSIS_CORES ]]; then
    simulation_nodes=("${nodes[@]}")
    mapfile -t analysis_nodes < <(lines "${analysis_nodes[@]}" | tac)
    as_analysis=(taskset --cpu-list "$ANALYSIS_CORES")
    as_simulation=(bash -c "$(declare -f cores_in off_analysis_cores); off_analysis_cores \"\$@\"" simulation)
fi

# A chain's first job is planned if its arrays are known. Those in KEEP may be out of date, so a refusal ends
# the job only if PLAN is set.
if [[ -z ${TAILRACE_AFTER:-} && $KEEP && ($PLAN || -e $KEEP/arrays.json) ]]; then
    plan --racks "$(lines "${rack_of[@]}" | sort -u | wc -l)" || [[ -z $PLAN ]]
fi

# The links of a chain carry one comment. A job that finds another such job in the queue gives way, since the
# two would overwrite each other's checkpoints. It may have been submitted twice, or requeued after its end.
if [[ $KEEP ]] || ((LINKS > 1)); then
    : "${TAILRACE_CHAIN:=tailrace-$(realpath -m -- "${KEEP:-.}" | sha256sum | cut -c -16)}"
fi
set_comment() {
    for _ in {1..10}; do # Slurm refuses an update while it enters a job in its accounts.
        scontrol update JobId="$this_job" Comment="$1" && break
        sleep 2
    done
}
withdraw_next_link() {
    squeue --noheader --me --states=PENDING --format='%A %E %k' |
        awk -v chain="$TAILRACE_CHAIN" -v job="$SLURM_JOB_ID" \
            '$3 == chain && $2 ~ "^afterany:" job "([^0-9]|$)" { print $1 }' | xargs -r scancel
}
# The queue forgets an ended job after some minutes. The site's accounting, if it has any, does not.
# Without either, a file shows that the job ended while it was suspended or back in the queue.
was_cancelled() {
    rm "tailrace-$1.interrupted" 2>/dev/null ||
        squeue --noheader --me --states=CANCELLED --format=%A | grep -xF "$1" >/dev/null ||
        [[ $(sacct --noheader --allocations --parsable2 --jobs="$1" --format=State 2>/dev/null) == CANCELLED* ]]
}
if [[ ${TAILRACE_CHAIN:-} ]]; then
    # A link that is cancelled while it is suspended, or back in the queue, cannot withdraw the next.
    if [[ ${TAILRACE_AFTER:-} ]] && was_cancelled "$TAILRACE_AFTER"; then
        say "job $TAILRACE_AFTER was cancelled, so the chain ends"
        exit 0
    fi
    # Two jobs may start together. So each first says that it is starting, and then the lower number goes on.
    set_comment "$TAILRACE_CHAIN-starting"
    withdraw_next_link # This job has left one if it lost its first node, and was requeued.
    while :; do
        queue=$(squeue --noheader --me --states=PENDING,CONFIGURING,RUNNING,SUSPENDED --format='%A %T %k')
        undecided=
        while read -r other state comment; do
            [[ $other == "$SLURM_JOB_ID" ]] && continue
            [[ $state == RUNNING && $comment == "$TAILRACE_CHAIN-starting" ]] && starts=1 || starts=0
            if [[ $comment == "$TAILRACE_CHAIN" ]] || ((starts && other < SLURM_JOB_ID)); then
                say "job $other carries this campaign on, so this one gives way"
                exit 1
            fi
            if ((starts)); then undecided=1; fi
        done <<<"$queue"
        [[ $undecided ]] || break
        sleep 1 # The other job may have looked before this one had spoken, and then it goes on.
    done
    set_comment "$TAILRACE_CHAIN"
fi

# A link queues the next one as it starts, so that the chain goes on even if this script is killed. The script
# withdraws that link if the chain is to end, and queues it at its own end if Slurm refused it at first.
time_limit=$(about_job %l)
next_link='' goes_on='' has_finished=''
queue_next_link() {
    [[ -z $next_link ]] || return 0
    next_link=$(LINKS=$((LINKS - 1)) TAILRACE_CHAIN=$TAILRACE_CHAIN TAILRACE_AFTER=$SLURM_JOB_ID \
        sbatch --parsable --comment="$TAILRACE_CHAIN" \
        --dependency="afterany:$SLURM_JOB_ID" --time="$time_limit" --nodes="${#nodes[@]}" "$0" "${arguments[@]}") &&
        say "job $next_link is the next link"
}
settle_next_link() {
    ((LINKS > 1)) || return 0
    if [[ $goes_on ]]; then queue_next_link; else withdraw_next_link; fi || say "Slurm refused to change the chain"
}

export warned=$PWD/tailrace-$SLURM_JOB_ID.warned
export recorded=$PWD/tailrace-$SLURM_JOB_ID.recorded # Only this shows a good end: srun gives 0 for a lost node too.
export recording=$PWD/tailrace-$SLURM_JOB_ID.recording
export interrupted=$PWD/tailrace-$SLURM_JOB_ID.interrupted
contact=$PWD/tailrace-$SLURM_JOB_ID.json
stopping=$PWD/tailrace-$SLURM_JOB_ID.stopping
rm -f "$contact" "$warned" "$recorded" "$recording" "$stopping" "$interrupted" # A requeued job may have left them.

# The other steps are stopped through Slurm, because srun answers a SIGTERM by killing its tasks outright. The script
# stays until they have ended, which at the time limit leaves the ranks time for a last checkpoint.
stop_steps() {
    : >"$stopping" || true
    kill "${node_watcher:-}" 2>/dev/null || true
    node_watcher=
    # After Slurm's own SIGTERM the ranks may still put a last step, so the workers keep their few seconds.
    [[ ${is_terminated:-} || ! -s $contact ]] || tailrace stop "$contact" --timeout 5 || true
    until scancel --signal=TERM "$this_job" 2>/dev/null || [[ $(about_job %T) != RUNNING ]]; do sleep 2; done
    until wait; do :; done
    rm -rf "$contact" "$PWD/.${contact##*/}".* "$warned" "$recorded" "$recording" "$stopping"
}
trap 'trap "" TERM; settle_next_link; stop_steps' EXIT
trap 'trap "" TERM; is_terminated=1; if [[ -z $has_finished && $(about_job %r) == TimeLimit ]]; then goes_on=1; fi; exit 143' TERM
trap 'scancel --signal=USR1 "$this_job"' USR1 # A warning that came to this script alone is passed on.
if ((LINKS > 1)); then queue_next_link || true; fi

# Runs a command on an analysis node. If that node is lost, it runs the command again on the next, unless
# it is the analyst's own script, which may not be safe to run twice. One that dies while its node lives, as
# for want of memory, may start again there.
on_analysis_node() {
    local name=$1 node exit_code=1
    shift
    trap : TERM
    for node in "${analysis_nodes[@]}"; do
        has_lost "$node" && continue
        for _ in {1..10}; do
            step --mpi=none --job-name="$name" --nodelist="$node" --nodes=1 --ntasks=1 \
                bash -c 'trap "" USR1 USR2; exec "$@"' "$name" "${as_analysis[@]}" "$@" && exit_code=0 || exit_code=$?
            must_start_again "$name" "$exit_code" || break
            if has_lost "$node" || [[ $(about_job %T) != RUNNING ]]; then break; fi
            say "the $name was killed, and starts again"
        done
        if [[ $name == analyst || $name == scheduler || ($name == recorder && -e $recorded) ]] || ! has_lost "$node"; then break; fi
        say "node $node is lost, and the $name with it"
    done
    return "$exit_code"
}

# A recorder's own errors are final. A scheduler is replaced by the workers' stand-ins.
must_start_again() {
    [[ ! -e $stopping && $1 == recorder && $2 == 137 ]]
}

# Whether Slurm says that the job runs on without this node. No answer is no evidence of that.
has_lost() {
    local state list
    read -r state list < <(about_job '%T %N') && [[ $state == RUNNING ]] &&
        list=$(scontrol show hostnames "$list") && ! grep -qxF "$1" <<<"$list"
}

# Slurm's warning goes to the steps and not to this script, so one step listens for it. A simulation that is
# still running CHECKPOINT_S later is stopped, so that the analyses can catch up with it.
listen_for_warning() {
    trap ': >"$warned"' USR1 USR2
    trap ': >"$warned"; exit 0' TERM
    trap ': >"$interrupted"' TSTP # Slurm sends this before it suspends the job.
    trap 'rm -f "$interrupted"' CONT
    # Slurm's SIGCONT starts a new sleep just before its SIGTERM. One that escapes that keeps the step open.
    until [[ -e $warned ]]; do sleep 1 & wait $!; done
    while [[ $SECONDS -lt ${stop_at:=$((SECONDS + $1))} ]]; do sleep 1 & wait $!; done
    squeue --noheader --steps --jobs="$this_job" --format='%i %j' | awk '$2 == "simulation" { print $1 }' |
        xargs -r scancel --signal=TERM
}
step --mpi=none --job-name=warning --nodelist="${nodes[0]}" --nodes=1 --ntasks=1 \
    bash -c "$(declare -f squeue listen_for_warning); listen_for_warning $CHECKPOINT_S" &

# With --no-kill, Slurm 22.05 keeps the job even if it loses this script's node. Another node then has it requeued.
# If Slurm requeues it first, that node gets SIGTERM, and finds that the job's count of restarts has risen.
is_requeued() {
    (($(squeue --noheader --states=all --jobs="$this_job" --Format=RestartCnt) > ${SLURM_RESTART_COUNT:-0}))
}
requeue_without() {
    trap 'if is_requeued; then : >"$interrupted"; fi; exit 0' TERM
    while :; do
        sleep "${WATCH_S:-30}" &
        wait $!
        has_lost "$1" || continue
        : >"$interrupted"
        scontrol requeue "$this_job" || scancel "$this_job"
    done
}
on_analysis_node watchdog \
    bash -c "$(declare -f squeue about_job has_lost is_requeued requeue_without); requeue_without ${nodes[0]}" &

# The roles wait for each other. This script waits too, only so that a wrong INTERFACE ends the job now.
on_analysis_node scheduler tailrace scheduler --interface "$INTERFACE" --contact-file "$contact" &
scheduler=$!
until [[ -s $contact ]]; do
    kill -0 "$scheduler" 2>/dev/null || exit 1
    sleep 0.2
done

# SIGTERM only retires a worker. When Slurm ends the job no other will come, so the signal is repeated,
# once the ranks have had 8 s for their last step, and the recorder has saved the states.
run_workers() {
    trap '' USR1 USR2
    "$@" --machine "$SLURMD_NODENAME" --rack "${rack_of[$SLURMD_NODENAME]:-}" &
    trap 'kill $!; timeout 8 tail --pid=$! -f /dev/null
        while [[ -e $recording ]] && kill -0 $! 2>/dev/null; do sleep 0.2; done
        while kill $! 2>/dev/null; do sleep 0.5; done' TERM
    wait $!
}
step --mpi=none --job-name=workers --kill-on-bad-exit=0 --no-kill --nodelist="$(commas "${analysis_nodes[@]}")" \
    --nodes="${#analysis_nodes[@]}" --ntasks="${#analysis_nodes[@]}" --cpus-per-task="$SLURM_CPUS_ON_NODE" \
    bash -c "$(declare -p rack_of; declare -f run_workers); run_workers \"\$@\"" workers "${as_analysis[@]}" \
    tailrace worker "$contact" --interface "$INTERFACE" --count "$WORKERS_PER_NODE" --memory-limit "$WORKER_MEMORY" &

# The cluster waits for silent workers that may hold a last copy. A node that the job has lost never returns to it.
give_up_lost_nodes() {
    local node
    while sleep "${WATCH_S:-30}"; do
        for node in "${analysis_nodes[@]}"; do
            if has_lost "$node" && tailrace give-up "$contact" "$node" --timeout 5 2>/dev/null; then
                say "the workers of node $node are given up"
            fi
        done
    done
}
give_up_lost_nodes &
node_watcher=$!

if [[ $KEEP ]]; then
    on_analysis_node recorder \
        bash -c 'trap : TERM; trap "rm -f \"\$recording\"" EXIT; : >"$recording"; "$@" && : >"$recorded"' recorder \
        tailrace submit "$contact" "$analysis" --keep "$KEEP" --until stopped &
else
    on_analysis_node analyst python -u "$analysis" "$contact" &
fi >>"analysis-$SLURM_JOB_ID.out"
analyst=$!

# With LOCAL_DIR, C and Fortran ranks load Python from a bundle on their own node, and not from a shared folder.
on_every_node() {
    step --mpi=none --job-name=bundle --nodes="$(about_job %D)" --ntasks="$(about_job %D)" --ntasks-per-node=1 \
        bash -c "$1"
}
if [[ $LOCAL_DIR ]]; then
    TAILRACE_BUNDLE=$(mktemp --dry-run "$LOCAL_DIR/tailrace-XXXXXXXX")
    export TAILRACE_BUNDLE
    archive=$PWD/.${contact##*/}.tar
    tailrace bundle "$archive"
    on_every_node 'mkdir -p -m 700 "$TAILRACE_BUNDLE" && [[ -O $TAILRACE_BUNDLE ]]'
    sbcast --force "$archive" "$TAILRACE_BUNDLE/ranks.tar"
    on_every_node 'cd "$TAILRACE_BUNDLE" && flock . tar -xf ranks.tar' # A few nodes may share their storage.
fi

step --job-name=simulation --kill-on-bad-exit=1 --nodelist="$(commas "${simulation_nodes[@]}")" \
    --nodes="${#simulation_nodes[@]}" --ntasks=$((${#simulation_nodes[@]} * RANKS_PER_NODE)) \
    "${as_simulation[@]}" "$simulation" "$contact" "$@" &
ranks=$!

# A signal interrupts `wait`. A simulation that blows up leaves the results that matter most, so the script
# goes on to collect them.
while kill -0 "$ranks" 2>/dev/null; do wait "$ranks" || true; done
wait "$ranks" && simulation_code=0 || simulation_code=$?
say "the simulation has ended with exit code $simulation_code"
if [[ $LOCAL_DIR ]]; then on_every_node 'rm -rf "$TAILRACE_BUNDLE"' || true; fi

# The last results come after the last step, but a stuck script must not hold the allocation.
give_up_at=$((SECONDS + FINISH_S))
while kill -0 "$analyst" 2>/dev/null && ((SECONDS < give_up_at)); do sleep 0.2; done
if kill -0 "$analyst" 2>/dev/null; then
    say "$analysis is still running $FINISH_S s after the simulation; raise FINISH_S if it needs to"
    analysis_code=1
else
    wait "$analyst" && analysis_code=0 || analysis_code=$?
fi

# The simulation has finished only if it ended well without being told to. One that was told to has not failed
# by dying of the signal.
if [[ ! -e $warned ]] && ((simulation_code == 0)); then has_finished=1; fi
if [[ -e $warned ]] && ((simulation_code > 128)); then simulation_code=0; fi
stop_steps
if [[ -z $has_finished && $(about_job %T) == RUNNING ]]; then goes_on=1; fi
exit $((simulation_code ? simulation_code : analysis_code))
