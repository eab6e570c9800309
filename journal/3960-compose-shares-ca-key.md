# The Compose file gave every node the CA's key

**Found by** a review of `deploy/` (a model). All nodes mounted one volume with `ca.key` and the three nodes' keys, so one node could issue any identity.

**Rule.** A node can read no private key but its own.

**Fix.** Only the setup service mounts that volume. At each start it copies a node's files to a volume of that node, which also converts an existing installation.
The systemd and Helm instructions had no such mistake: they list the files to copy, `tls/node-*` does not match `ca.key`, and a pod's sidecar copies one key.

**Cost.** The image needs three more mount points, so it must be built again.

**Test.** `ComposeSecretsTest` failed before. It runs the script with a mock of `onelog`. Nothing was run in Docker.
