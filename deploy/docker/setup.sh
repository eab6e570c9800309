#!/usr/bin/env bash
# Creates the certificates and the administrator's password of compose.yaml in the current directory,
# and declares the cluster new, once.
set -euo pipefail
[[ -f admin.password ]] && exit
umask 077
rm -rf tls
onelog tls create-ca
for node_id in 0 1 2; do
  onelog tls issue node "$node_id" --host "broker-$node_id,localhost"
done
onelog cluster init --data-dir /var/lib/onelog
head --bytes 24 /dev/urandom | base64 >admin.password
