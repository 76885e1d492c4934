{{- if .Values.vms.machines }}
{{- $labels := include "tidemark.labels" (list . "vms") }}
{{- $run := .Values.agents.runDirectory }}
{{- $state := .Values.agents.stateDirectory }}
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}-machines
data:
  machines.toml: {{ .Values.vms.machines | quote }}
---
# A drain would leave a DaemonSet's pods, and so would not save their sandboxes.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}-vms
spec:
  serviceName: {{ .Release.Name }}-vms
  replicas: {{ int .Values.vms.hosts }}
  podManagementPolicy: Parallel
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
      terminationGracePeriodSeconds: {{ int .Values.vms.graceSeconds }}
      hostPID: true
      securityContext: {runAsUser: 0, runAsGroup: 0}
      tolerations: {{ toJson .Values.vms.tolerations }}
      affinity:
        nodeAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            nodeSelectorTerms:
              - matchExpressions: [{key: {{ .Values.hostLabel | quote }}, operator: Exists}]
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- $labels | nindent 18 }}
      containers:
        - name: vms
          image: {{ required "vms.image: give an image that has the programs of vms.machines" .Values.vms.image | quote }}
          imagePullPolicy: {{ .Values.imagePullPolicy }}
          command: [/usr/bin/tidemark, agent, launch, --state, {{ quote $state }}]
          env:
            - {name: TIDEMARK_AGENT, value: "{{ $state }}/agent.sock"}
          securityContext: {privileged: true}
          resources: {{ toJson .Values.vms.resources }}
          lifecycle:
            preStop:
              exec:
                command: [/usr/bin/tidemark, agent, drain, --no-cordon]
          volumeMounts:
            - {name: run, mountPath: {{ quote $run }}, mountPropagation: HostToContainer}
            - {name: state, mountPath: {{ quote $state }}}
      volumes:
        - name: run
          hostPath: {path: {{ quote $run }}, type: DirectoryOrCreate}
        - name: state
          hostPath: {path: {{ quote $state }}, type: DirectoryOrCreate}
{{- end }}
