#!/bin/bash
# Starts one machine's part of a run in the background. Run it from the repository's root:
#
#   start.sh scheduler               on a machine of the rack that will fail
#   start.sh workers RACK [OPTIONS]  on each analysis machine
#   start.sh analyst [--packed]      on a machine outside the racks
#   start.sh ranks NUMBER [OPTIONS]  on each simulation machine, which are numbered from 0
#
# For sums on the ranks, run `start.sh moment-analyst` and `start.sh moment-ranks NUMBER` in place of the last two.
# For plain sockets, run `start.sh sink` on each analysis machine, and `start.sh senders NUMBER SINK_HOST...`
# on each simulation machine. To have them take turns with a run, give them its PERIOD, and a START_AT between two
# of its steps.
#
# LOGS is a fresh local folder, CONTACT a path on the shared file system, HOST this machine's address, and
# START_AT the Unix time of step 0. The variables below must be the same on all machines.
set -eu
: "${RANKS:=4096}" "${RANKS_EACH:=256}" "${PROCESSES_EACH:=4}" "${WORKERS_EACH:=4}" "${CONGESTION:=reno}"
: "${CHUNK_BYTES:=100000}" "${HEAVY:=10}" "${PERIOD:=1}" "${STEPS:=80}" "${PORT:=7100}"

role=$1
shift
mkdir -p "$LOGS"
exec >>"$LOGS/$role.log" 2>&1
shape=(--size "$RANKS" --chunk-bytes "$CHUNK_BYTES" --heavy "$HEAVY" --period "$PERIOD" --steps "$STEPS")

# Samples what this script has started, which is as many ranks or workers as the argument says.
monitor() {
    pids=$(jobs -p)
    python -m benchmarks.machines.monitor "$role" $pids --members "$1" --out "$LOGS" --period 10 &
}

# Samples the whole machine more finely, for `python -m benchmarks.machines.phases`.
timeline() {
    python -m benchmarks.machines.timeline "$1" $pids --out "$LOGS" \
        --host "$HOST" --ports $((PORT + 1)) "$WORKERS_EACH" &
}

case $role in
scheduler)
    tailrace scheduler --contact-file "$CONTACT" --host "$HOST" --port "$PORT" &
    monitor 1
    ;;
workers)
    tailrace worker "$CONTACT" --count "$WORKERS_EACH" --rack "$1" \
        --machine "$HOST" --host "$HOST" --port $((PORT + 1)) "${@:2}" &
    monitor "$WORKERS_EACH"
    timeline workers
    ;;
analyst)
    python -m benchmarks.machines.analyst "$CONTACT" --out "$LOGS" \
        --only alert rate modes --alert-priority "${ALERT_PRIORITY:-1}" "$@" &
    ;;
ranks)
    count=$((RANKS_EACH / PROCESSES_EACH))
    for ((process = 0; process < PROCESSES_EACH; process++)); do
        python -m benchmarks.machines.ranks "$CONTACT" --out "$LOGS" "${shape[@]}" --default-close \
            --first $(($1 * RANKS_EACH + process * count)) --count $count --start-at "$START_AT" "${@:2}" &
    done
    monitor "$RANKS_EACH"
    timeline ranks
    ;;
moment-analyst)
    python -m benchmarks.machines.moments analyst "$CONTACT" --out "$LOGS" &
    ;;
moment-ranks)
    count=$((RANKS_EACH / PROCESSES_EACH))
    for ((process = 0; process < PROCESSES_EACH; process++)); do
        python -m benchmarks.machines.moments ranks "$CONTACT" --out "$LOGS" --size "$RANKS" --period "$PERIOD" \
            --steps "$STEPS" --first $(($1 * RANKS_EACH + process * count)) --count $count --start-at "$START_AT" &
    done
    monitor "$RANKS_EACH"
    timeline ranks
    ;;
sink)
    python -m benchmarks.machines.replay sink --host "$HOST" --port $((PORT - 1)) &
    ;;
senders)
    python -m benchmarks.machines.replay send "${@:2}" --port $((PORT - 1)) --out "$LOGS" "${shape[@]}" \
        --first $(($1 * RANKS_EACH)) --count "$RANKS_EACH" --start-at "$START_AT" --congestion "$CONGESTION" &
    ;;
*)
    echo "there is no role '$role'"
    exit 2
    ;;
esac
