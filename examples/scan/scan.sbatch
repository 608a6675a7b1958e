#!/bin/bash
# Runs a scan as a job array, with one more job for its pool. From this folder, on a file system that all nodes
# share, with Tailrace's environment active:
#
#   sbatch scan.sbatch 0.8 1.0 1.2 1.4
#
# That job runs the pool on its nodes, and submits this script again as the array. Its time limit must cover
# the members' wait in Slurm's queue too.
#SBATCH --job-name=scan
#SBATCH --nodes=2
#SBATCH --time=02:00:00
#SBATCH --no-kill
set -euo pipefail

drives=("${@:?usage: sbatch scan.sbatch DRIVE...}")
: "${INTERFACE:=ib0}" "${PLACES:=8}" "${WORKER_MEMORY:=1GB}" "${KEEP:=results}" "${WATCH_S:=30}"

if [[ ${SLURM_ARRAY_TASK_ID:-} ]]; then
    exec python member.py "$POOL" "${drives[SLURM_ARRAY_TASK_ID]}"
fi

export POOL=$PWD/pool-$SLURM_JOB_ID/
tailrace submit "$POOL" flux.py --keep "$KEEP"
srun --mpi=none --no-kill --kill-on-bad-exit=0 --ntasks="$SLURM_JOB_NUM_NODES" --ntasks-per-node=1 \
    --cpus-per-task="$SLURM_CPUS_ON_NODE" bash -c 'exec "$@" --machine "$SLURMD_NODENAME"' pool \
    tailrace pool "$POOL" --interface "$INTERFACE" --places "$PLACES" --memory-limit "$WORKER_MEMORY" &
agents=$!

# A member's cluster waits for silent workers that may hold a last copy. A node that Slurm has taken from the
# running job never returns to it.
give_up_lost_nodes() {
    local state list kept node contact
    while sleep "$WATCH_S"; do
        read -r state list < <(squeue --noheader --jobs="$SLURM_JOB_ID" --format='%T %N') || continue
        [[ $state == RUNNING ]] && kept=$(scontrol show hostnames "$list") || continue
        for node in $(scontrol show hostnames "$SLURM_JOB_NODELIST" | grep -vxF "$kept"); do
            for contact in "$POOL"clusters/*/contact.json; do
                tailrace give-up "$contact" "$node" --timeout 5 2>/dev/null || true
            done
        done
    done
}
give_up_lost_nodes &
node_watcher=$!

# The members wait for their pool, so they must not outlive it.
members=scan-$SLURM_JOB_ID
trap 'kill "$node_watcher"; scancel --name="$members"; tailrace stop "$POOL"' EXIT
# At the time limit the recorders are saving, which `tailrace stop` would cut short.
trap 'trap "" TERM EXIT; scancel --name="$members" || true; wait "$agents" || true; exit 143' TERM
sbatch --wait --job-name="$members" --nodes=1 --array="0-$((${#drives[@]} - 1))" "$0" "$@" &
array=$!
wait -n "$agents" "$array" && exit_code=0 || exit_code=$?
if ! kill -0 "$agents" 2>/dev/null; then
    echo "the pool has ended before its members" >&2
    exit 1
fi
python plot.py "$POOL"
exit "$exit_code"
