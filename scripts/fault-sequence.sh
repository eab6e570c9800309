# shellcheck shell=bash
# shellcheck disable=SC2154 # scripts/benchmark assigns the other variables.
# The part of scripts/benchmark that implements --sequence.

# Node 1's clock stays wrong through its restart, and while node 2 is paused.
readonly ALL_STEPS=kill:0,pause:1:0.7,clock:0:+21600,clock:0:+0,pause:0:10,clock:2:-21600,clock:2:+0,\
clock:1:+3456000,kill:1,pause:2:10,clock:1:+0,kill:2
sequence_steps=()

parse_sequence() {
  local step
  IFS=, read -ra sequence_steps <<<"${1/#all/$ALL_STEPS}"
  for step in "${sequence_steps[@]}"; do
    [[ $step =~ ^(kill:[0-9]+|pause:[0-9]+:[0-9]+(\.[0-9]+)?|clock:[0-9]+:[+-][0-9]+)$ ]] ||
      fail "--sequence: '$step' is not kill:NODE, pause:NODE:SECONDS or clock:NODE:SIGNED_SECONDS"
  done
}

# Sets the clock offset of node $1 to $2 seconds.
write_clock_offset() {
  echo "$2" >"$directory/clock-$1.tmp"
  mv "$directory/clock-$1.tmp" "$directory/clock-$1"
}

# Before the load, restarts under libfaketime each node whose clock will be stepped.
prepare_sequence() {
  local step kind node
  for step in "${sequence_steps[@]}"; do
    IFS=: read -r kind node _ <<<"$step"
    [[ -v "pid_files[$node]" ]] || fail "--sequence: '$step' names no node of the cluster"
    if [[ $kind == clock && ! -f $directory/clock-$node ]]; then
      echo "Restarting node $node with an adjustable clock"
      write_clock_offset "$node" +0
      "$root/scripts/with-clock" "$directory/clock-$node" true
      kill_process "$(get_node_pid "$node")"
      start_nodes "$node"
      wait_until "node $node to restart" is_listening "${http_addresses[node]}"
      sleep "$kill_interval_seconds"
    fi
  done
}

inject_sequence() {
  local step kind node value pid
  for step in "${sequence_steps[@]}"; do
    wait_for_measurement || return 0
    is_load_running || fail "the load ended before the step $step; increase --duration"
    IFS=: read -r kind node value <<<"$step"
    echo "Step: $step"
    case $kind in
      kill) restart_nodes "$node" ;;
      clock) write_clock_offset "$node" "$value" ;;
      pause)
        pid=$(get_node_pid "$node") || fail "node $node exited by itself; --keep preserves its log"
        kill -STOP "$pid"
        sleep "$value"
        kill -CONT "$pid"
        ;;
    esac
    sleep "$kill_interval_seconds"
  done
}
