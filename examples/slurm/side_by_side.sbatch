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
#SBATCH --job-name=tailrace
#SBATCH --nodes=2
#SBATCH --exclusive
#SBATCH --time=00:30:00
#SBATCH --signal=B:USR1@180
set -euo pipefail

analysis=${1:?usage: sbatch side_by_side.sbatch ANALYSIS.py SIMULATION [ARGUMENT...]}
simulation=${2:?name the simulation after the analysis script}
arguments=("$@")
shift 2
: "${INTERFACE:=ib0}" "${ANALYSIS_NODES:=1}" "${WORKERS_PER_NODE:=4}" "${WORKER_MEMORY:=4GB}"
: "${RANKS_PER_NODE:=4}" "${FINISH_S:=120}" "${KEEP:=}" "${LINKS:=1}"

# The first nodes analyse and the rest simulate. A single node does both.
first_simulation_node=$((SLURM_JOB_NUM_NODES > 1 ? ANALYSIS_NODES : 0))
simulation_nodes=$((SLURM_JOB_NUM_NODES - first_simulation_node))
if ((simulation_nodes < 1)); then
    echo "ANALYSIS_NODES=$ANALYSIS_NODES leaves none of $SLURM_JOB_NUM_NODES nodes to the simulation" >&2
    exit 2
fi

# The next link is queued first, because a job that is killed cannot do it.
next=
if ((LINKS > 1)); then
    limit=$(squeue --noheader --job="$SLURM_JOB_ID" --format=%l)
    next=$(LINKS=$((LINKS - 1)) sbatch --parsable --dependency="afterany:$SLURM_JOB_ID" --time="$limit" \
        --nodes="$SLURM_JOB_NUM_NODES" "$0" "${arguments[@]}")
fi

contact=$PWD/tailrace-$SLURM_JOB_ID.json
trap 'kill $(jobs -p) 2>/dev/null || true; wait; rm -f "$contact"' EXIT

# The roles wait for each other. This script waits too, only so that a wrong INTERFACE ends the job now.
tailrace scheduler --interface "$INTERFACE" --contact-file "$contact" &
scheduler=$!
until [[ -s $contact ]]; do
    kill -0 "$scheduler" 2>/dev/null || exit 1
    sleep 0.2
done

# Each step has --overlap, or on a shared node it would wait for the other to end.
srun --overlap --mpi=none --job-name=workers --kill-on-bad-exit=0 --no-kill \
    --relative=0 --nodes="$ANALYSIS_NODES" --ntasks="$ANALYSIS_NODES" --cpus-per-task="$SLURM_CPUS_ON_NODE" \
    tailrace worker "$contact" --interface "$INTERFACE" --count "$WORKERS_PER_NODE" --memory-limit "$WORKER_MEMORY" &
workers=$!

if [[ $KEEP ]]; then
    tailrace submit "$contact" "$analysis" --keep "$KEEP" --until ended >"analysis-$SLURM_JOB_ID.out" &
else
    python -u "$analysis" "$contact" >"analysis-$SLURM_JOB_ID.out" &
fi
analyst=$!

# A simulation that blows up leaves the results that matter most, so the script goes on to collect them.
exit_code=0
srun --overlap --job-name=simulation --kill-on-bad-exit=1 \
    --relative="$first_simulation_node" --nodes="$simulation_nodes" --ntasks=$((simulation_nodes * RANKS_PER_NODE)) \
    "$simulation" "$contact" "$@" &
ranks=$!

# Shortly before the time limit the simulation is stopped, so that the analyses can catch up with it.
trap 'kill "$ranks" 2>/dev/null || true' USR1
wait "$ranks" || exit_code=$?
if ((exit_code == 0)) && [[ $next ]]; then
    scancel "${next%%;*}"
fi

# The last results come after the last step, but a stuck script must not hold the allocation.
if ! timeout "$FINISH_S" tail --pid="$analyst" -f /dev/null; then
    echo "$analysis is still running $FINISH_S s after the simulation; raise FINISH_S if it needs to" >&2
    exit 1
fi
wait "$analyst" || exit_code=$((exit_code ? exit_code : $?))

# Through Slurm, because srun answers a SIGTERM by killing its tasks outright.
scancel --signal=TERM "$SLURM_JOB_ID"
wait "$workers"
exit "$exit_code"
