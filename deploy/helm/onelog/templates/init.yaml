{{- if and .Release.IsInstall .Values.initializesCluster }}
# A post-install hook would never run under `helm install --wait`, because no broker is ready before the cluster has formed.
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ .Release.Name }}-init
  labels:
    {{- include "onelog.labels" . | nindent 4 }}
spec:
  template:
    spec:
      restartPolicy: OnFailure
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      # A ReadWriteOnce volume can be shared by the pods of one host.
      affinity:
        podAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels:
                  statefulset.kubernetes.io/pod-name: {{ include "onelog.firstPod" . }}
      containers:
        - name: init
          image: {{ .Values.image }}
          args: [cluster, init, --data-dir, /var/lib/onelog/data]
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/onelog}
            - {name: temporary, mountPath: /tmp}
      volumes:
        - {name: data, persistentVolumeClaim: {claimName: data-{{ include "onelog.firstPod" . }}}}
        - {name: temporary, emptyDir: {}}
{{- end }}
