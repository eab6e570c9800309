# Gives each node its host name. Nodes must find each other before they are ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels:
    {{- include "onelog.labels" . | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector:
    {{- include "onelog.labels" . | nindent 4 }}
  ports:
    - {name: cluster, port: 7070}
    - {name: kafka, port: 9092}
    - {name: http, port: 8080}
{{- range include "onelog.sites" . | fromYamlArray }}
{{- if .zone }}
---
# The bootstrap address of the Kafka clients in one zone.
apiVersion: v1
kind: Service
metadata:
  name: {{ $.Release.Name }}-kafka{{ .suffix }}
  labels:
    {{- include "onelog.labels" $ | nindent 4 }}
spec:
  selector:
    {{- include "onelog.labels" $ | nindent 4 }}
    app.kubernetes.io/component: broker
    onelog.io/zone: {{ .zone | quote }}
  ports:
    - {name: kafka, port: {{ add 9101 .index }}}
{{- end }}
{{- end }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-mqtt
  labels:
    {{- include "onelog.labels" . | nindent 4 }}
  annotations:
    {{- toYaml .Values.mqttService.annotations | nindent 4 }}
spec:
  type: {{ .Values.mqttService.type }}
  selector:
    {{- include "onelog.labels" . | nindent 4 }}
    app.kubernetes.io/component: {{ if .Values.gateways.count }}gateway{{ else }}broker{{ end }}
  ports:
    - {name: mqtt, port: 8883}
