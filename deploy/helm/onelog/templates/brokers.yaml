{{- if lt (int .Values.brokers.count) 3 }}
{{- fail "brokers.count must be at least 3" }}
{{- end }}
{{- if not (has (len (uniq .Values.zones)) (list 0 3)) }}
{{- fail "zones must name three different zones, or none" }}
{{- end }}
{{- range include "onelog.sites" . | fromYamlArray }}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $.Release.Name }}-broker{{ .suffix }}
  labels:
    {{- include "onelog.labels" $ | nindent 4 }}
spec:
  {{- if .zone }}
  ordinals: {start: {{ mul 100 .index }}}
  {{- end }}
  {{- include "onelog.nodes" (dict "root" $ "site" . "component" "broker" "settings" $.Values.brokers "roles" "gateway,storage,controller") | nindent 2 }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $.Values.brokers.storageClassName }}
        storageClassName: {{ . }}
        {{- end }}
        resources:
          requests: {storage: {{ $.Values.brokers.storage }}}
---
{{- end }}
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}-broker
  labels:
    {{- include "onelog.labels" . | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels:
      {{- include "onelog.labels" . | nindent 6 }}
      app.kubernetes.io/component: broker
