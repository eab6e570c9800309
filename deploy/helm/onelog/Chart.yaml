apiVersion: v2
name: onelog
description: A message broker that serves MQTT and the Kafka protocol from one replicated log
type: application
version: 0.2.0
appVersion: 0.2.0
# The pod-index label and StatefulSet ordinals.
kubeVersion: ">=1.31.0-0"
