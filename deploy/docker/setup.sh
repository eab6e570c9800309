#!/usr/bin/env bash
# Creates the certificates and the administrator's password of compose.yaml in the current directory,
# and declares the cluster new, once. Then gives each node's volume the files of that node alone.
# Usage: setup.sh DATA_DIRECTORY NODE_SECRETS_DIRECTORY...
set -euo pipefail
umask 077
readonly data_directory=$1
shift
if [[ ! -f admin.password ]]; then
  rm -rf tls
  onelog tls create-ca
  for ((node_id = 0; node_id < $#; node_id++)); do
    onelog tls issue node "$node_id" --host "broker-$node_id,localhost"
  done
  onelog cluster init --data-dir "$data_directory"
  head --bytes 24 /dev/urandom | base64 >admin.password
fi
node_id=0
for directory; do
  mkdir -p "$directory/tls"
  cp tls/ca.pem tls/ticket.secret "tls/node-$node_id.pem" "tls/node-$node_id.key" "$directory/tls"
  cp admin.password "$directory"
  node_id=$((node_id + 1))
done
