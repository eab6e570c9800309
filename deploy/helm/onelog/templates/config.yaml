apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}
  labels:
    {{- include "onelog.labels" . | nindent 4 }}
data:
  wait-until-stoppable.sh: |
    {{- .Files.Get "files/wait-until-stoppable.sh" | trim | nindent 4 }}
  copy-node-secrets.sh: |
    {{- .Files.Get "files/copy-node-secrets.sh" | trim | nindent 4 }}
  onelog.toml: |
    cluster.controllers = [
      {{- $sites := include "onelog.sites" . | fromYamlArray }}
      {{- range $index := until 3 }}
      {{- $site := index $sites (mod $index (len $sites)) }}
      {{- $id := mul $index (ternary 1 100 (empty $site.zone)) }}
      "{{ $id }}@{{ $.Release.Name }}-broker{{ $site.suffix }}-{{ $id }}.{{ include "onelog.domain" $ }}:7070",
      {{- end }}
    ]
    cluster.listen = "0.0.0.0:7070"
    mqtt.listen = "0.0.0.0:8883"
    kafka.listen = "0.0.0.0:9092"
    {{- with .Values.zones }}
    kafka.site_ports = [{{ range $index, $zone := . }}"{{ $zone }}={{ add 9101 $index }}", {{ end }}]
    {{- end }}
    http.listen = "0.0.0.0:8080"
    tls.certificate = "/secrets/node.pem"
    tls.key = "/secrets/node.key"
    tls.ca = "/secrets/ca.pem"
    tls.ticket_secret = "/secrets/ticket.secret"
    security.enabled = true
    security.admin_password_file = "/secrets/admin.password"
    log.format = "json"
