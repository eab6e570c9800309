#!/usr/bin/env bash
# Returns once the local node, whose HTTP listener is at URL $1, holds a stop lease. A node that does not
# answer, or has had no controller for half a minute, keeps nothing writable and may stop too. So may
# a node whose headless Service, with the DNS name $2, has been deleted by `helm uninstall`.
# Under systemd, the address on which the process $MAINPID listens at the URL's port replaces the URL's host.
set -euo pipefail

node_url=$1
readonly service_name=${2:-}
readonly MAX_UNSERVED_POLLS=30
readonly MAX_UNINSTALLED_POLLS=10
readonly CURL_HANDSHAKE_FAILED=35

# The Service lists terminating pods too, so its name resolves while it exists. The API server's
# name distinguishes a deleted Service from a DNS outage.
is_uninstalled() {
  [[ -n $service_name ]] && ! getent hosts "$service_name" >/dev/null && getent hosts kubernetes.default.svc >/dev/null
}

# Prints the address to which the process $MAINPID has bound the port $1, or nothing for a wildcard.
find_listen_address() {
  ss --no-header --listening --tcp --numeric --processes "sport = :$1" |
    sed -nE "/pid=$MAINPID,/ { s/^([^ ]+ +){3}([^ ]+):[0-9]+ .*/\\2/; s/^\\[::ffff:(.*)\\]\$/\\1/; /^(\\*|0\\.0\\.0\\.0|\\[::\\])\$/!p }"
}

# The node's certificate need not name the address.
curl_options=(--silent --insecure --globoff --noproxy '*' --max-time 15 --request POST)
if [[ -n ${MAINPID:-} ]] && listen_address=$(find_listen_address "${node_url##*:}") && [[ -n $listen_address ]]; then
  node_url=${node_url%%:*}://$listen_address:${node_url##*:}
  # The route accepts only clients with a loopback address.
  [[ $listen_address == \[* ]] && source_address=::1 || source_address=127.0.0.1
  curl_options+=(--interface "$source_address")
fi

# The file shows the node that this is no remote client behind a local proxy. A node without authentication needs none.
proof_file=$(mktemp /tmp/onelog-stop-lease.XXXXXXXXXXXXXXXX) || true
trap 'rm -f "$proof_file"' EXIT
readonly lease_path="/health/stop-lease?proof=$proof_file"

unserved_polls=0
uninstalled_polls=0
while ((unserved_polls < MAX_UNSERVED_POLLS && uninstalled_polls < MAX_UNINSTALLED_POLLS)); do
  answer=$(curl "${curl_options[@]}" "$node_url$lease_path") || {
    if (($? == CURL_HANDSHAKE_FAILED)); then
      answer=$(curl "${curl_options[@]}" "http:${node_url#*:}$lease_path") || true
    fi
  }
  case $answer in
    stoppable) exit 0 ;;
    "not stoppable") unserved_polls=0 ;;
    *) unserved_polls=$((unserved_polls + 1)) ;;
  esac
  if is_uninstalled; then
    uninstalled_polls=$((uninstalled_polls + 1))
  else
    uninstalled_polls=0
  fi
  sleep 1
done
echo "Stopping without a lease. The last answer of $node_url was: ${answer:-none}" >&2
