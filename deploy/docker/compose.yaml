# A secured three-node cluster on one machine, for evaluation. Its ports are published on loopback.
name: onelog

x-node: &node
  image: onelog:0.2.0
  depends_on:
    setup: {condition: service_completed_successfully}
  configs:
    - {source: onelog, target: /onelog.toml}
  command: [server, --config, /onelog.toml]
  restart: unless-stopped
  stop_grace_period: 90s

x-environment: &environment
  ONELOG_MQTT_LISTEN: 0.0.0.0:8883
  ONELOG_KAFKA_LISTEN: 0.0.0.0:9092
  ONELOG_TLS_CA: /etc/onelog/tls/ca.pem
  ONELOG_TLS_TICKET_SECRET: /etc/onelog/tls/ticket.secret
  ONELOG_SECURITY_ADMIN_PASSWORD_FILE: /etc/onelog/admin.password

services:
  setup:
    image: onelog:0.2.0
    build: {context: ../.., dockerfile: deploy/docker/Dockerfile}
    configs:
      - {source: setup, target: /setup.sh}
    entrypoint: [bash, /setup.sh, /var/lib/onelog, /mnt/node-0, /mnt/node-1, /mnt/node-2]
    working_dir: /etc/onelog
    # Only this service mounts the volume with ca.key and all nodes' keys.
    volumes:
      - "secrets:/etc/onelog"
      - "secrets-0:/mnt/node-0"
      - "secrets-1:/mnt/node-1"
      - "secrets-2:/mnt/node-2"
      - "data-0:/var/lib/onelog"

  broker-0:
    <<: *node
    hostname: broker-0
    volumes: ["secrets-0:/etc/onelog:ro", "data-0:/var/lib/onelog"]
    ports: ["127.0.0.1:8883:8883", "127.0.0.1:9092:9092", "127.0.0.1:8080:8080"]
    environment:
      <<: *environment
      ONELOG_NODE_ID: "0"
      ONELOG_CLUSTER_LISTEN: broker-0:7070
      ONELOG_HTTP_LISTEN: broker-0:8080
      ONELOG_MQTT_ADVERTISE: localhost:8883
      ONELOG_KAFKA_ADVERTISE: localhost:9092
      ONELOG_TLS_CERTIFICATE: /etc/onelog/tls/node-0.pem
      ONELOG_TLS_KEY: /etc/onelog/tls/node-0.key

  broker-1:
    <<: *node
    hostname: broker-1
    volumes: ["secrets-1:/etc/onelog:ro", "data-1:/var/lib/onelog"]
    ports: ["127.0.0.1:8884:8883", "127.0.0.1:9093:9092", "127.0.0.1:8081:8080"]
    environment:
      <<: *environment
      ONELOG_NODE_ID: "1"
      ONELOG_CLUSTER_LISTEN: broker-1:7070
      ONELOG_HTTP_LISTEN: broker-1:8080
      ONELOG_MQTT_ADVERTISE: localhost:8884
      ONELOG_KAFKA_ADVERTISE: localhost:9093
      ONELOG_TLS_CERTIFICATE: /etc/onelog/tls/node-1.pem
      ONELOG_TLS_KEY: /etc/onelog/tls/node-1.key

  broker-2:
    <<: *node
    hostname: broker-2
    volumes: ["secrets-2:/etc/onelog:ro", "data-2:/var/lib/onelog"]
    ports: ["127.0.0.1:8885:8883", "127.0.0.1:9094:9092", "127.0.0.1:8082:8080"]
    environment:
      <<: *environment
      ONELOG_NODE_ID: "2"
      ONELOG_CLUSTER_LISTEN: broker-2:7070
      ONELOG_HTTP_LISTEN: broker-2:8080
      ONELOG_MQTT_ADVERTISE: localhost:8885
      ONELOG_KAFKA_ADVERTISE: localhost:9094
      ONELOG_TLS_CERTIFICATE: /etc/onelog/tls/node-2.pem
      ONELOG_TLS_KEY: /etc/onelog/tls/node-2.key

configs:
  onelog: {file: ../onelog.toml}
  setup: {file: setup.sh}

volumes: {secrets: {}, secrets-0: {}, secrets-1: {}, secrets-2: {}, data-0: {}, data-1: {}, data-2: {}}
