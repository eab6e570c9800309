{{/* The domain of the pods' stable host names. */}}
{{- define "onelog.domain" -}}
{{ .Release.Name }}.{{ .Release.Namespace }}.svc
{{- end }}

{{- define "onelog.labels" -}}
app.kubernetes.io/name: onelog
app.kubernetes.io/instance: {{ .Release.Name }}
{{- end }}

{{/* A list with one element per zone, or a single one without zones. */}}
{{- define "onelog.sites" -}}
{{- range $index, $zone := .Values.zones }}
- {index: {{ $index }}, zone: {{ $zone | quote }}, suffix: -{{ index (list "a" "b" "c") $index }}}
{{- else }}
- {index: 0, zone: "", suffix: ""}
{{- end }}
{{- end }}

{{/* The name of the pod that has node id 0. */}}
{{- define "onelog.firstPod" -}}
{{ .Release.Name }}-broker{{ if .Values.zones }}-a{{ end }}-0
{{- end }}

{{/* What the StatefulSets share. Takes root, site, component, settings and roles. */}}
{{- define "onelog.nodes" -}}
serviceName: {{ .root.Release.Name }}
{{- $siteCount := max 1 (len .root.Values.zones) }}
{{- if mod .settings.count $siteCount }}
{{- fail (printf "%ss.count must be a multiple of the number of zones" .component) }}
{{- end }}
replicas: {{ div .settings.count $siteCount }}
# No node is ready before three have started. Updates still replace one pod at a time.
podManagementPolicy: Parallel
selector:
  matchLabels:
    {{- include "onelog.labels" .root | nindent 4 }}
    app.kubernetes.io/component: {{ .component }}
    {{- with .site.zone }}
    onelog.io/zone: {{ . | quote }}
    {{- end }}
template:
  metadata:
    labels:
      {{- include "onelog.labels" .root | nindent 6 }}
      app.kubernetes.io/component: {{ .component }}
      {{- with .site.zone }}
      onelog.io/zone: {{ . | quote }}
      {{- end }}
    annotations:
      checksum/config: {{ include (print .root.Template.BasePath "/config.yaml") .root | sha256sum }}
  spec:
    # Service links would add ONELOG_ variables, which a node refuses as unknown keys.
    enableServiceLinks: false
    automountServiceAccountToken: false
    {{- with .site.zone }}
    nodeSelector:
      topology.kubernetes.io/zone: {{ . | quote }}
    {{- end }}
    terminationGracePeriodSeconds: {{ add 90 (.settings.maxStopDelaySeconds | default 0) }}
    securityContext:
      runAsNonRoot: true
      fsGroup: 10001
      fsGroupChangePolicy: OnRootMismatch
      seccompProfile: {type: RuntimeDefault}
    {{- if eq .component "broker" }}
    affinity:
      podAntiAffinity:
        requiredDuringSchedulingIgnoredDuringExecution:
          - topologyKey: kubernetes.io/hostname
            labelSelector:
              matchLabels:
                {{- include "onelog.labels" .root | nindent 16 }}
                app.kubernetes.io/component: broker
    {{- end }}
    # A StatefulSet has one template, so its Secret has the keys of all its pods. Only this sidecar, which
    # opens no socket, mounts it.
    initContainers:
      - name: secrets
        image: {{ .root.Values.image }}
        restartPolicy: Always
        command: [bash, /config/copy-node-secrets.sh, /all-secrets, /secrets, "$(NODE_ID)", "10"]
        env:
          - name: NODE_ID
            valueFrom:
              fieldRef:
                fieldPath: metadata.labels['apps.kubernetes.io/pod-index']
        startupProbe:
          exec: {command: [test, -s, /secrets/node.key]}
          periodSeconds: 1
          failureThreshold: 120
        resources:
          requests: {cpu: 1m, memory: 32Mi}
          limits: {memory: 32Mi}
        securityContext:
          allowPrivilegeEscalation: false
          readOnlyRootFilesystem: true
          capabilities: {drop: [ALL]}
        volumeMounts:
          - {name: config, mountPath: /config}
          - {name: all-secrets, mountPath: /all-secrets}
          - {name: node-secrets, mountPath: /secrets}
    containers:
      - name: onelog
        image: {{ .root.Values.image }}
        args: [server, --config, /config/onelog.toml]
        env:
          - name: ONELOG_NODE_ID
            valueFrom:
              fieldRef:
                fieldPath: metadata.labels['apps.kubernetes.io/pod-index']
          - name: NODE_HOST
            value: {{ .root.Release.Name }}-{{ .component }}{{ .site.suffix }}-$(ONELOG_NODE_ID).{{ include "onelog.domain" .root }}
          {{- with .site.zone }}
          - {name: ONELOG_RACK, value: {{ . | quote }}}
          {{- end }}
          - {name: ONELOG_ROLES, value: {{ .roles | quote }}}
          - {name: ONELOG_CLUSTER_ADVERTISE, value: "$(NODE_HOST):7070"}
          - {name: ONELOG_MQTT_ADVERTISE, value: "$(NODE_HOST):8883"}
          - {name: ONELOG_KAFKA_ADVERTISE, value: "$(NODE_HOST):9092"}
          - {name: ONELOG_HTTP_ADVERTISE, value: "$(NODE_HOST):8080"}
          - {name: JAVA_OPTS, value: {{ .settings.javaOptions | quote }}}
          {{- if eq .component "broker" }}
          - {name: ONELOG_DATA_DIR, value: /var/lib/onelog/data}
          {{- end }}
          {{- range $name, $value := .root.Values.environment }}
          - {name: {{ $name }}, value: {{ $value | quote }}}
          {{- end }}
        ports:
          - {name: cluster, containerPort: 7070}
          - {name: mqtt, containerPort: 8883}
          - {name: kafka, containerPort: 9092}
          - {name: http, containerPort: 8080}
        startupProbe:
          httpGet: {path: /health/live, port: http, scheme: HTTPS}
          periodSeconds: 2
          failureThreshold: 300
          terminationGracePeriodSeconds: 90
        livenessProbe:
          httpGet: {path: /health/live, port: http, scheme: HTTPS}
          timeoutSeconds: 5
          failureThreshold: 6
          terminationGracePeriodSeconds: 90
        readinessProbe:
          httpGet: {path: /health/ready, port: http, scheme: HTTPS}
          periodSeconds: 2
          timeoutSeconds: 2
        {{- if eq .component "broker" }}
        # An update or an eviction waits here while another node is down or catching up.
        lifecycle:
          preStop:
            exec:
              command: [bash, /config/wait-until-stoppable.sh, "https://127.0.0.1:8080", {{ include "onelog.domain" .root | quote }}]
        {{- end }}
        resources:
          {{- toYaml .settings.resources | nindent 10 }}
        securityContext:
          allowPrivilegeEscalation: false
          readOnlyRootFilesystem: true
          capabilities: {drop: [ALL]}
        volumeMounts:
          - {name: config, mountPath: /config}
          - {name: node-secrets, mountPath: /secrets, readOnly: true}
          - {name: temporary, mountPath: /tmp}
          {{- if eq .component "broker" }}
          - {name: data, mountPath: /var/lib/onelog}
          {{- end }}
    volumes:
      - {name: config, configMap: {name: {{ .root.Release.Name }}}}
      - {name: all-secrets, secret: {secretName: {{ .settings.secretName | default .root.Values.secretName }}, defaultMode: 288}}
      - {name: node-secrets, emptyDir: {medium: Memory, sizeLimit: 1Mi}}
      - {name: temporary, emptyDir: {}}
{{- end }}
