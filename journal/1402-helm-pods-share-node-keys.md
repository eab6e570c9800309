# Helm pods can read each other's keys

**Found by** a review of the journal and the documents (a model). Each pod mounts the one Secret that has all node keys.

**Cause.** A StatefulSet has one template for all its pods. A `subPath` mount of one key would not receive renewed certificates.

**Fix.** Only a sidecar without sockets mounts the Secret. Every 10 s it copies one key to a volume in memory. Gateways have a Secret of their own,
without the administrator's password and with another ticket secret.

**Rejected.** One StatefulSet per node would update all brokers at once. A CSI driver issues a key per pod, but needs cert-manager.

**Limit.** Root on a broker's host still reads all brokers' keys, which have the same privilege. The chart has not run on Kubernetes.

**Test.** `HelmSecretsTest`.
