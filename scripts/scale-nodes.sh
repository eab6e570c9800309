# shellcheck shell=bash disable=SC2154 # scripts/scale sources this file and sets the variables.
# Starts, signals and samples the nodes of one machine. Storage nodes have the lowest ids.

readonly CONTROLLER_COUNT=3
readonly START_TIMEOUT_SECONDS=180
declare -rA PORT_INDEXES=([cluster]=0 [mqtt]=1 [kafka]=2 [http]=3)

node_hosts=()
node_sites=()
storage_nodes=()
gateway_nodes=()
local_nodes=()
# By node id; an entry is removed when its process is killed.
node_pids=()

# Prints the port of listener $1 of node $2.
get_port() {
  echo $((options[base-port] + 1 + ${#PORT_INDEXES[@]} * $2 + PORT_INDEXES[$1]))
}

# Prints the Kafka port of site $1 on storage node $2. These ports follow those of all nodes.
get_site_port() {
  echo $((options[base-port] + 1 + ${#PORT_INDEXES[@]} * ${#node_hosts[@]} + options[sites] * $2 + $1))
}

# Prints the addresses of listener $1 of the nodes $2..., with commas.
join_addresses() {
  local node
  for node in "${@:2}"; do
    echo "${node_hosts[node]}:$(get_port "$1" "$node")"
  done | paste -sd ,
}

is_local_node() {
  [[ ${node_hosts[$1]} == "${options[host]}" ]]
}

write_security_config() {
  if [[ -z ${options[tls-dir]} ]]; then
    echo "allow_anonymous = true"
    return
  fi
  cat <<CONFIG
security = { enabled = true, admin_password_file = "tls/admin.password" }
tls = { certificate = "tls/node-$1.pem", key = "tls/node-$1.key", ca = "tls/ca.pem", ticket_secret = "tls/ticket.secret" }
CONFIG
}

write_site_config() {
  local site
  echo "rack = \"site-${node_sites[$1]}\""
  (($1 < ${#storage_nodes[@]})) || return 0
  echo "kafka.site_ports = ["
  for ((site = 0; site < options[sites]; site++)); do
    echo "  \"site-$site=$(get_site_port "$site" "$1")\","
  done
  echo "]"
}

write_config() {
  local node=$1 roles='"gateway"' listeners=(cluster mqtt http) listener voter
  if ((node < ${#storage_nodes[@]})); then
    roles='"storage"'
    ((node >= CONTROLLER_COUNT)) || roles+=', "controller"'
    listeners=(cluster kafka http)
    echo "data_dir = \"node-$node\""
  fi
  echo "node_id = $node"
  echo "roles = [$roles]"
  echo "pid_file = \"node-$node.pid\""
  write_security_config "$node"
  ((options[sites] == 0)) || write_site_config "$node"
  echo "cluster.initial_storage_nodes = ${#storage_nodes[@]}"
  echo "cluster.controllers = ["
  for ((voter = 0; voter < CONTROLLER_COUNT; voter++)); do
    echo "  \"$voter@$(join_addresses cluster "$voter")\","
  done
  echo "]"
  for listener in "${listeners[@]}"; do
    echo "$listener.listen = \"$bind_address:$(get_port "$listener" "$node")\""
    echo "$listener.advertise = \"$(join_addresses "$listener" "$node")\""
  done
}

start_node() {
  write_config "$1" >"$data_directory/node-$1.toml"
  "$onelog" server --config "$data_directory/node-$1.toml" >>"$output_directory/node-$1.log" 2>&1 &
  node_pids[$1]=$!
  disown
}

start_local_nodes() {
  local node turn gateway_host_count
  gateway_host_count=$(count_hosts gateway-hosts)
  IFS=, read -ra node_hosts <<<"${options[storage-hosts]}"
  ((${#node_hosts[@]} >= CONTROLLER_COUNT)) || fail "--storage-hosts needs at least $CONTROLLER_COUNT hosts"
  storage_nodes=("${!node_hosts[@]}")
  mapfile -t -O "${#node_hosts[@]}" node_hosts < <(assign_hosts gateway-hosts "${options[gateways]}")
  for node in "${!node_hosts[@]}"; do
    turn=$node
    if ((node >= ${#storage_nodes[@]})); then
      turn=$((${#gateway_nodes[@]} / gateway_host_count))
      gateway_nodes+=("$node")
    fi
    node_sites[node]=$((options[sites] == 0 ? 0 : turn % options[sites]))
    ! is_local_node "$node" || local_nodes+=("$node")
  done
  if [[ -n ${options[tls-dir]} ]] && ((${#local_nodes[@]} > 0)); then
    cp -r "${options[tls-dir]}" "$data_directory/tls"
    "$onelog" tls issue node "${local_nodes[@]}" --host "${options[host]}" --dir "$data_directory/tls" >/dev/null
  fi
  for node in "${local_nodes[@]}"; do
    : >"$output_directory/node-$node.log"
    start_node "$node"
    ((node > 0)) || "$onelog" cluster init --config "$data_directory/node-0.toml" >/dev/null
  done
}

# Sends signal $1 to node $2.
signal_node() {
  kill "-$1" "${node_pids[$2]}"
  [[ $1 != KILL ]] || unset "node_pids[$2]"
  echo "Fault: $1 of node $2 at $(date +%T.%3N)"
  printf '%s\t%s\t%s\n' "$EPOCHREALTIME" "$1" "$2" >>"$output_directory/faults.tsv"
}

restart_node() {
  local pid=${node_pids[$1]}
  signal_node KILL "$1"
  tail -s 0.1 -f --pid "$pid" /dev/null
  start_node "$1"
}

# A pid alone is no proof: after a node has exited, another process or thread can get its pid.
is_node_running() {
  grep --quiet --no-messages --line-regexp "PPid:\s*$$" "/proc/${node_pids[$1]}/status"
}

check_nodes() {
  local node
  for node in "${!node_pids[@]}"; do
    is_node_running "$node" || fail "node $node exited by itself; see $output_directory/node-$node.log"
  done
}

# Prints the resource $2 of node $1.
fetch_resource() {
  local scheme=http credentials=()
  if [[ -n ${options[tls-dir]} ]]; then
    scheme=https
    credentials=(--cacert "${options[tls-dir]}/ca.pem" --user "admin:$(<"${options[tls-dir]}/admin.password")")
  fi
  curl --silent --fail --noproxy '*' --max-time 5 "${credentials[@]}" "$scheme://$(join_addresses http "$1")$2"
}

is_node_ready() {
  fetch_resource "$1" /health/writable >/dev/null
}

# Runs the command $2... until it succeeds. $1 describes the condition for the timeout message.
wait_until() {
  local description=$1 deadline=$((SECONDS + START_TIMEOUT_SECONDS))
  shift
  until "$@"; do
    check_nodes
    ((SECONDS < deadline)) || fail "waited $START_TIMEOUT_SECONDS s for $description"
    sleep 0.2
  done
}

wait_for_gateways() {
  local node
  for node in "${gateway_nodes[@]}"; do
    wait_until "node $node to be ready" is_node_ready "$node"
  done
}

# Saves the metrics of this machine's storage nodes and of its first gateway under the name $1.
save_metrics() {
  local node
  for node in "${local_nodes[@]}"; do
    fetch_resource "$node" /metrics >"$output_directory/node-$node.$1.metrics" || true
    ((node < ${#storage_nodes[@]})) || break
  done
}

# Prints the counters of the whole machine every second, for scripts/scale-timing.
sample_machine() {
  echo $'time\tcores\tuser\tsystem\tsoftirq\tiowait\tidle\tsteal\tdisk_ms\treceived_bytes\tsent_bytes'
  while true; do
    awk -v OFS='\t' -v OFMT=%.0f -v time="$EPOCHREALTIME" '
      $1 == "cpu" { ticks = $2 + $3 OFS $4 OFS $7 + $8 OFS $6 OFS $5 OFS $9 }
      $1 ~ /^cpu[0-9]/ { cores++ }
      FILENAME ~ /diskstats/ && $13 > disk { disk = $13 }
      FILENAME ~ /net/ && $1 != "lo:" && $1 ~ /:$/ && $2 > received { received = $2; sent = $10 }
      END { print time, cores, ticks, disk + 0, received + 0, sent + 0 }' /proc/stat /proc/diskstats /proc/net/dev
    sleep 1
  done
}

# Prints one row of usage.tsv: the totals of this machine's nodes, and of the machine itself.
print_usage_row() {
  local pid files=()
  while read -r pid; do
    files+=("/proc/$pid/"{stat,status,io})
  done < <(awk 1 "$data_directory"/*.pid)
  { cat "${files[@]}" /proc/stat 2>/dev/null || true; } | awk -v OFS='\t' -v OFMT=%.0f -v time="$EPOCHREALTIME" '
    $2 == "(java)" { ticks += $14 + $15 }
    $1 == "VmRSS:" { resident += $2 * 1024 }
    $1 == "read_bytes:" { read += $2 }
    $1 == "write_bytes:" { written += $2 }
    $1 == "cpu" { busy = $2 + $3 + $4 + $7 + $8 }
    END { print time, ticks + 0, resident + 0, read + 0, written + 0, busy }'
}

# Writes usage.tsv, with a row per second of the measurement, and prints the averages. A row in
# which a counter falls, because a node has died, adds nothing to that counter.
sample_usage() {
  local end_seconds=$((SECONDS + options[duration]))
  save_metrics start
  {
    echo $'time\tnode_ticks\tresident_bytes\tdisk_read_bytes\tdisk_written_bytes\tbusy_ticks'
    while ((SECONDS < end_seconds - 1)) && kill -0 "$monitor_pid" 2>/dev/null; do
      print_usage_row
      sleep 1
    done
  } >"$output_directory/usage.tsv"
  save_metrics end
  awk -v nodes="${local_nodes[*]}" '
    NR == 2 { start = $1 }
    NR > 2 { for (i = 2; i <= NF; i++) if ($i > last[i]) sum[i] += $i - last[i] }
    NR > 1 { split($0, last); if ($3 > resident) resident = $3 }
    END {
      seconds = last[1] - start
      if (seconds > 0) printf "Usage of nodes %s: %.2f cores, %.2f GiB, disk %.0f MB/s read, %.0f MB/s written; machine %.2f cores\n",
        nodes, sum[2] / 100 / seconds, resident / 2^30, sum[4] / 1e6 / seconds, sum[5] / 1e6 / seconds, sum[6] / 100 / seconds
    }' "$output_directory/usage.tsv"
}
