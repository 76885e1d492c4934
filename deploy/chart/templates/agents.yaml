{{- $labels := include "tidemark.labels" (list . "agent") }}
{{- $run := .Values.agents.runDirectory }}
{{- $state := .Values.agents.stateDirectory }}
apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ .Release.Name }}-agent
automountServiceAccountToken: false
---
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: {{ .Release.Name }}-agent
spec:
  # The new pod starts beside the old one, and takes the mount over from it.
  updateStrategy:
    rollingUpdate: {maxSurge: {{ toJson .Values.agents.upgradeAtOnce }}, maxUnavailable: 0}
  minReadySeconds: 10
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
      annotations:
        kubectl.kubernetes.io/default-container: agent
    spec:
      serviceAccountName: {{ .Release.Name }}-agent
      enableServiceLinks: false
      imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
      priorityClassName: {{ .Values.agents.priorityClassName | quote }}
      terminationGracePeriodSeconds: {{ int .Values.agents.graceSeconds }}
      # The agent must see the VMMs in other pods, and its predecessor.
      hostPID: true
      # It tells a reboot from a copy of its disk by the machine's name and network cards.
      hostNetwork: true
      dnsPolicy: ClusterFirstWithHostNet
      securityContext: {runAsUser: 0, runAsGroup: 0}
      tolerations: {{ toJson .Values.agents.tolerations }}
      affinity:
        nodeAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            nodeSelectorTerms:
              - matchExpressions: [{key: {{ .Values.hostLabel | quote }}, operator: Exists}]
      initContainers:
        {{- include "tidemark.enrol" . | nindent 8 }}
        # This keeps the mount while the agent's container restarts.
        - name: keeper
          restartPolicy: Always
          {{- include "tidemark.image" . | nindent 10 }}
          args: [agent, keep, --state, {{ quote $state }}]
          securityContext: {privileged: true}
          resources:
            requests: {cpu: 10m, memory: 32Mi}
          volumeMounts:
            - {name: state, mountPath: {{ quote $state }}}
      containers:
        - name: agent
          {{- include "tidemark.image" . | nindent 10 }}
          args:
            - agent
            - --json
            - --take-over
            - --mount={{ $run }}/volumes
            - --state={{ $state }}
            {{- if .Values.agents.peerPort }}
            - --peer-address=[$(HOST_IP)]:{{ int .Values.agents.peerPort }}
            {{- end }}
            {{- if .Values.agents.port }}
            - --listen=[$(HOST_IP)]:{{ int .Values.agents.port }}
            {{- end }}
            {{- if .Values.vms.machines }}
            - --machines=/etc/tidemark/machines.toml
            - --launcher
            {{- end }}
            {{- range .Values.agents.flags }}
            - {{ quote . }}
            {{- end }}
          env:
            - {name: HOST_IP, valueFrom: {fieldRef: {fieldPath: status.hostIP}}}
            - {name: TIDEMARK_NODE, value: {{ include "tidemark.founders" . | quote }}}
            - {name: TIDEMARK_CREDENTIAL, value: /run/enrolled/credential.pem}
            - {name: TIDEMARK_AGENT, value: "{{ $state }}/agent.sock"}
            - {name: RUNTIME_DIRECTORY, value: {{ quote $run }}}
          securityContext: {privileged: true}
          resources: {{ toJson .Values.agents.resources }}
          readinessProbe:
            exec:
              command: [/usr/bin/tidemark, volume, list, --timeout, 10s]
            timeoutSeconds: 15
          volumeMounts:
            - {name: run, mountPath: {{ quote $run }}, mountPropagation: Bidirectional}
            - {name: state, mountPath: {{ quote $state }}}
            - {name: machine-id, mountPath: /etc/machine-id, readOnly: true}
            - {name: enrolled, mountPath: /run/enrolled, readOnly: true}
            {{- if .Values.vms.machines }}
            - {name: machines, mountPath: /etc/tidemark, readOnly: true}
            {{- end }}
      volumes:
        {{- include "tidemark.enrolVolumes" . | nindent 8 }}
        - name: run
          hostPath: {path: {{ quote $run }}, type: DirectoryOrCreate}
        - name: state
          hostPath: {path: {{ quote $state }}, type: DirectoryOrCreate}
        - name: machine-id
          hostPath: {path: /etc/machine-id, type: File}
        {{- if .Values.vms.machines }}
        - name: machines
          configMap: {name: {{ .Release.Name }}-machines}
        {{- end }}
