{{- if .Values.gateways.count }}
{{- range include "onelog.sites" . | fromYamlArray }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $.Release.Name }}-gateway{{ .suffix }}
  labels:
    {{- include "onelog.labels" $ | nindent 4 }}
spec:
  ordinals: {start: {{ mul 1000 (add1 .index) }}}
  {{- include "onelog.nodes" (dict "root" $ "site" . "component" "gateway" "settings" $.Values.gateways "roles" "gateway") | nindent 2 }}
{{- end }}
{{- end }}
