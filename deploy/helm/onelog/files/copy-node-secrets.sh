#!/usr/bin/env bash
# Usage: copy-node-secrets.sh SOURCE_DIRECTORY TARGET_DIRECTORY NODE_ID [INTERVAL_SECONDS]
# Copies the shared files of a Secret and the key of one node, so that the node's container need not mount the others.
# With an interval it repeats, because a subPath mount would never get a renewed certificate.
set -euo pipefail
readonly source_directory=$1 target_directory=$2 node_id=$3 interval_seconds=${4:-}
umask 027

# The rename keeps the node from reading half a file.
copy_file() {
  if [[ ! -e $source_directory/$1 ]]; then
    rm -f "$target_directory/$2"
  elif ! cmp --silent "$source_directory/$1" "$target_directory/$2"; then
    cat "$source_directory/$1" >"$target_directory/.$2"
    mv -f "$target_directory/.$2" "$target_directory/$2"
  fi
}

copy_files() {
  local kind=node name
  [[ ! -e $source_directory/gateway-$node_id.key ]] || kind=gateway
  for name in ca.pem ticket.secret admin.password; do
    copy_file "$name" "$name"
  done
  copy_file "$kind-$node_id.pem" node.pem
  copy_file "$kind-$node_id.key" node.key
}

trap exit TERM
copy_files
while [[ -n $interval_seconds ]]; do
  sleep "$interval_seconds" &
  wait
  copy_files
done
