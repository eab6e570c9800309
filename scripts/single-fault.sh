# shellcheck shell=bash disable=SC2154 # scripts/benchmark sources this file and sets the variables.
# Injects one fault during the measurement and reports its cost. See docs/performance-failover.md.

fault=
fault_target=leader
fault_delay_seconds=3
fault_duration_seconds=5
fault_nodes=()
fault_node_term_count=0

# Stores the value $2 of the option $1.
set_fault_option() {
  case $1=$2 in
    --fault=kill | --fault=freeze | --fault=partition | --fault=stop | --fault=restart | --fault=none) fault=$2 ;;
    --fault-target=follower | --fault-target=leader | --fault-target=controller | --fault-target=all) fault_target=$2 ;;
    --fault-delay=*[!0-9]* | --fault-duration=*[!0-9]*) fail "$1=$2 is not a number" ;;
    --fault-delay=?*) fault_delay_seconds=$2 ;;
    --fault-duration=?*) fault_duration_seconds=$2 ;;
    *) fail "$1=$2 is invalid; see --help" ;;
  esac
}

# Runs before the cluster starts.
configure_fault() {
  if ! command -v curl >/dev/null || ! command -v jq >/dev/null; then
    fail "--fault needs curl and jq"
  fi
  [[ $fault_target != all || $fault == restart ]] || fail "--fault-target=all needs --fault=restart"
  if [[ $fault == partition ]]; then
    command -v nft >/dev/null || fail "--fault=partition needs nft. On Debian: apt install nftables"
    # The packet filter must not affect other programs.
    [[ $(ip -brief link) == lo\ *DOWN* && -z $(ip -brief link show up) ]] ||
      fail "--fault=partition needs a new network namespace: unshare -rn scripts/benchmark ..."
    ip link set lo up
  fi
  if [[ $fault_target == follower ]]; then
    # Otherwise the target would take its leaderships back after the restart in prepare_fault.
    export ONELOG_TUNING_REPLICATION_TIMEOUTS_PREFERRED_LEADER_DELAY=3600s
  fi
}

# Prints the resource $2 of node $1.
fetch_resource() {
  local scheme=http credentials=()
  if [[ -f $directory/cluster/admin.password ]]; then
    scheme=https
    credentials=(--cacert "$directory/cluster/tls/ca.pem" --user "admin:$(<"$directory/cluster/admin.password")")
  fi
  curl --silent --fail --max-time 5 "${credentials[@]}" "$scheme://${http_addresses[$1]}$2"
}

is_node_ready() {
  fetch_resource "$1" /health/writable >/dev/null
}

is_node_stopped() {
  ! get_node_pid "$1" >/dev/null
}

is_fully_replicated() {
  fetch_resource "$1" /v1/cluster | jq --exit-status 'all(.streams[].shards[]; (.isr | length) == (.replicas | length))' >/dev/null
}

get_time_ms() {
  date +%s%3N
}

# Sets fault_nodes and observer_node from the controller's current leader.
select_fault_nodes() {
  local controller_node
  controller_node=$(fetch_resource 0 /v1/cluster | jq .controller_id)
  observer_node=$(((controller_node + 2) % 3))
  case $fault_target in
    controller) fault_nodes=("$controller_node") ;;
    all) fault_nodes=("${!pid_files[@]}") ;;
    *) fault_nodes=($(((controller_node + 1) % 3))) ;;
  esac
}

# Runs before the load starts.
prepare_fault() {
  select_fault_nodes
  if [[ $fault_target == follower ]]; then
    local node=${fault_nodes[0]}
    signal_fault_nodes TERM
    wait_until "node $node to stop" is_node_stopped "$node"
    start_nodes "$node"
    wait_until "node $node to be ready" is_node_ready "$node"
    wait_until "node $node to be in sync" is_fully_replicated "$node"
  fi
  fetch_resource "$observer_node" /v1/cluster >"$directory/before-load.json"
  initial_term_count=$(count_controller_terms "${!http_addresses[@]}")
}

signal_fault_nodes() {
  local node pid pids=()
  for node in "${fault_nodes[@]}"; do
    pid=$(get_node_pid "$node") || fail "node $node exited by itself; --keep preserves its log"
    pids+=("$pid")
  done
  fault_time_ms=$(get_time_ms)
  kill "-$1" "${pids[@]}"
}

# Silently drops the cluster traffic of the fault's node. Clients still reach it. All nodes share one
# address, so its connections are identified by port, and no node can open a new one.
partition_fault_node() {
  local pid cluster_ports own_port connection_ports
  pid=$(get_node_pid "${fault_nodes[0]}") || fail "node ${fault_nodes[0]} exited by itself"
  cluster_ports=$(grep '^controllers' "${config_files[0]}" | grep -oP ':\K[0-9]+' | paste -sd ,)
  own_port=$(cut -d , -f $((fault_nodes[0] + 1)) <<<"$cluster_ports")
  connection_ports=$(ss -Htnp "( dport = :${cluster_ports//,/ or dport = :} )" |
    awk -v owner="pid=$pid," 'index($0, owner) { sub(/.*:/, "", $4); print $4 }' | paste -sd ,)
  fault_time_ms=$(get_time_ms)
  nft --file - <<RULES
table ip partition {
  chain input {
    type filter hook input priority 0
    tcp dport { $cluster_ports } tcp flags == syn drop
    tcp dport $own_port drop
    tcp sport $own_port drop
    tcp sport { $connection_ports } tcp dport { $cluster_ports } drop
    tcp dport { $connection_ports } tcp sport { $cluster_ports } drop
  }
}
RULES
}

is_fault_node() {
  [[ $fault != none && " ${fault_nodes[*]} " == *" $1 "* ]]
}

# Succeeds if the fault ends node $1 for good.
is_stopped_by_fault() {
  [[ $fault == kill || $fault == stop ]] && is_fault_node "$1"
}

# Prints how many controller terms the running processes of the nodes $@ have led.
count_controller_terms() {
  local node
  for node; do
    fetch_resource "$node" /metrics
  done | awk '/^onelog_metadata_controller_terms_total/ { count += $2 } END { print count + 0 }'
}

inject_single_fault() {
  local node start_time_ms
  wait_for_measurement || return 0
  sleep "$fault_delay_seconds"
  [[ $fault != none ]] || return 0
  [[ $fault_target == follower ]] || select_fault_nodes
  fault_node_term_count=$(count_controller_terms "${fault_nodes[@]}")
  case $fault in
    kill | restart) signal_fault_nodes KILL ;;
    stop) signal_fault_nodes TERM ;;
    freeze) signal_fault_nodes STOP ;;
    partition) partition_fault_node ;;
  esac
  echo "Fault: $fault of nodes ${fault_nodes[*]} at $(date --date="@${fault_time_ms%???}.${fault_time_ms: -3}" +%T.%3N)"
  if [[ $fault == freeze ]]; then
    sleep "$fault_duration_seconds"
    signal_fault_nodes CONT
  elif [[ $fault == partition ]]; then
    sleep "$fault_duration_seconds"
    nft delete table ip partition
  elif [[ $fault == restart ]]; then
    sleep "$fault_duration_seconds"
    start_time_ms=$(get_time_ms)
    start_nodes "${fault_nodes[@]}"
    for node in "${fault_nodes[@]}"; do
      wait_until "node $node to be ready" is_node_ready "$node"
    done
    restart_summary=", ready $(($(get_time_ms) - start_time_ms)) ms after the start"
  fi
  is_load_running || fail "the load ended before the fault did; increase --duration"
}

# Prints the longest stall, in milliseconds, of the paths $@ in the summary of `onelog bench`.
get_longest_stall() {
  local path
  for path; do
    grep '^Longest stall:' "$bench_log" | tr -d , | grep -oE "[0-9]+ ms \($path\)" || true
  done | sort --numeric-sort | awk '{ stall = $1 " ms" } END { print stall == "" ? "none" : stall }'
}

# A shard's election is needless if no node in fault_nodes led it, and so is every controller term
# but the one that replaces such a node.
report_fault() {
  local node mqtt_addresses other_nodes=() other_addresses=() node_ids=() shard_elections controller_elections
  mapfile -t mqtt_addresses < <(read_node_field mqtt)
  for node in "${!mqtt_addresses[@]}"; do
    if is_fault_node "$node"; then
      node_ids+=("$node")
    else
      other_nodes+=("$node")
      other_addresses+=("${mqtt_addresses[node]}")
    fi
  done
  shard_elections=$(fetch_resource "$observer_node" /v1/cluster |
    jq --slurpfile before "$directory/before-load.json" --argjson nodes "[$(IFS=,; echo "${node_ids[*]}")]" '
      [[$before[0].streams[].shards[]], [.streams[].shards[]]] | transpose
      | map(select(.[0].leader | IN($nodes[]) | not) | .[1].epoch - .[0].epoch) | add // 0')
  controller_elections=$(($(count_controller_terms "${other_nodes[@]}") + fault_node_term_count - initial_term_count))
  if [[ $fault != none && $fault_target == controller ]]; then
    controller_elections=$((controller_elections - 1))
  fi
  echo "Failover: $fault $fault_target${restart_summary:-}; longest stall of devices on other nodes" \
    "$(get_longest_stall "${other_addresses[@]}"), of reconnecting devices $(get_longest_stall reconnecting)," \
    "of Kafka producers $(get_longest_stall producers dispatch); needless elections: $shard_elections of shards," \
    "$controller_elections of the controller"
}
