# An image built from deploy/docker/Dockerfile.
image: onelog:0.2.0

# A Secret with ca.pem, ticket.secret, admin.password, and node-ID.pem and node-ID.key for every broker.
secretName: onelog

# Three values of the label topology.kubernetes.io/zone, or none. Each zone gets a third of the brokers, a third
# of the gateways and one voter. Its ids start at 0, 100 or 200 for brokers, and at 1000, 2000 or 3000 for gateways.
# Set it at the installation only, because it changes the names of the pods and of their volumes.
zones: []

# Nodes with every role, with ids from 0. Without zones, the first three are the controller's initial voters.
# Drain and remove a node before lowering the count.
brokers:
  count: 3
  # How long a terminating broker keeps running while stopping it would make a shard refuse writes.
  maxStopDelaySeconds: 172800
  storage: 100Gi
  storageClassName: ""
  javaOptions: -Xmx4g
  resources:
    requests: {cpu: "2", memory: 8Gi}
    limits: {memory: 8Gi}

# Gateway-only nodes, with ids from 1000. If there are any, the MQTT Service selects only them.
gateways:
  count: 0
  # A Secret with ca.pem, a ticket.secret of their own, and gateway-ID.pem and gateway-ID.key for every gateway.
  # The brokers' Secret would put their keys on the gateways' hosts.
  secretName: onelog-gateways
  javaOptions: -Xmx384m
  resources:
    requests: {cpu: 250m, memory: 768Mi}
    limits: {memory: 768Mi}

mqttService:
  type: ClusterIP
  annotations: {}

# Further configuration as environment variables, such as ONELOG_MQTT_MAX_CONNECTIONS: "300000".
environment: {}

# Whether `helm install` runs `onelog cluster init`. Tools that apply `helm template` render every change as an
# installation, so with those set it to false once the cluster has formed.
initializesCluster: true
