#!/usr/bin/env bash
# Returns once the cluster can spare the node whose HTTP listener is at URL $1. A node that does not
# answer, or has had no controller for half a minute, keeps nothing writable and may stop too.
set -euo pipefail

readonly MAX_UNSERVED_POLLS=30
unserved_polls=0
while ((unserved_polls < MAX_UNSERVED_POLLS)); do
  # The node's certificate does not name the loopback address.
  case $(curl --silent --insecure --max-time 2 "$1/health/stoppable" || true) in
    stoppable) exit 0 ;;
    "not stoppable") unserved_polls=0 ;;
    *) unserved_polls=$((unserved_polls + 1)) ;;
  esac
  sleep 1
done
