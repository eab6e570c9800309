#!/usr/bin/env bash
# Returns once the local node, whose HTTP listener is at URL $1, holds a stop lease. A node that does not
# answer, or has had no controller for half a minute, keeps nothing writable and may stop too. So may
# a node whose headless Service, with the DNS name $2, has been deleted by `helm uninstall`.
set -euo pipefail

readonly node_url=$1 service_name=${2:-}
readonly MAX_UNSERVED_POLLS=30
readonly MAX_UNINSTALLED_POLLS=10

# The Service lists terminating pods too, so its name resolves while it exists. The API server's
# name distinguishes a deleted Service from a DNS outage.
is_uninstalled() {
  [[ -n $service_name ]] && ! getent hosts "$service_name" >/dev/null && getent hosts kubernetes.default.svc >/dev/null
}

unserved_polls=0
uninstalled_polls=0
while ((unserved_polls < MAX_UNSERVED_POLLS && uninstalled_polls < MAX_UNINSTALLED_POLLS)); do
  # The node's certificate does not name the loopback address.
  case $(curl --silent --insecure --max-time 15 --request POST "$node_url/health/stop-lease" || true) in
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
