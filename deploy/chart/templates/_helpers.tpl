{{/* A node's URL is its name for ever, so these depend only on the release and its namespace. */}}
{{- define "tidemark.nodeDomain" }}{{ .Release.Name }}.{{ .Release.Namespace }}.svc{{ end }}
{{- define "tidemark.issuerName" }}{{ .Release.Name }}-issuer.{{ .Release.Namespace }}.svc{{ end }}

{{- define "tidemark.founders" }}
{{- range $i := until (int .Values.nodes.founders) }}{{ if $i }},{{ end }}https://{{ $.Release.Name }}-{{ $i }}.{{ include "tidemark.nodeDomain" $ }}:7401{{ end }}
{{- end }}

{{/* This takes the root and a component's name. */}}
{{- define "tidemark.labels" -}}
app.kubernetes.io/name: tidemark
app.kubernetes.io/instance: {{ (first .).Release.Name }}
app.kubernetes.io/component: {{ last . }}
{{- end }}

{{- define "tidemark.image" -}}
image: {{ .Values.image | quote }}
imagePullPolicy: {{ .Values.imagePullPolicy }}
{{- end }}

{{- define "tidemark.unprivilegedPod" -}}
securityContext:
  runAsNonRoot: true
  runAsUser: 65532
  runAsGroup: 65532
  fsGroup: 65532
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
{{- end }}

{{- define "tidemark.unprivileged" -}}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
{{- end }}

{{/* This keeps a component's pods apart, and off the machines that run VMs. It takes the root and the component's name. */}}
{{- define "tidemark.placement" -}}
{{- $values := (first .).Values -}}
nodeSelector: {{ toJson $values.nodes.nodeSelector }}
tolerations: {{ toJson $values.nodes.tolerations }}
topologySpreadConstraints:
  - topologyKey: topology.kubernetes.io/zone
    maxSkew: 1
    whenUnsatisfiable: ScheduleAnyway
    labelSelector:
      matchLabels: {{- include "tidemark.labels" . | nindent 8 }}
{{- if not $values.shareMachines }}
affinity:
  nodeAffinity:
    requiredDuringSchedulingIgnoredDuringExecution:
      nodeSelectorTerms:
        - matchExpressions: [{key: {{ $values.hostLabel | quote }}, operator: DoesNotExist}]
  podAntiAffinity:
    requiredDuringSchedulingIgnoredDuringExecution:
      - topologyKey: kubernetes.io/hostname
        labelSelector:
          matchLabels: {{- include "tidemark.labels" . | nindent 12 }}
{{- end }}
{{- end }}

{{/* This container puts the pod's credential in /run/enrolled. */}}
{{- define "tidemark.enrol" -}}
- name: enrol
  {{- include "tidemark.image" . | nindent 2 }}
  {{- include "tidemark.unprivileged" . | nindent 2 }}
  args: [certs, enrol, "https://{{ include "tidemark.issuerName" . }}:7403", --authority, /run/enrol/authority.crt, --token, /run/enrol/token, --out, /run/enrolled]
  volumeMounts:
    - {name: enrol, mountPath: /run/enrol, readOnly: true}
    - {name: enrolled, mountPath: /run/enrolled}
{{- end }}

{{- define "tidemark.enrolVolumes" -}}
- name: enrol
  projected:
    sources:
      - serviceAccountToken: {path: token, audience: tidemark, expirationSeconds: 600}
      - configMap: {name: {{ .Release.Name }}-authority}
- name: enrolled
  emptyDir: {medium: Memory}
{{- end }}

{{/* These are the variables that all nodes have in common. */}}
{{- define "tidemark.nodeSettings" -}}
- {name: TIDEMARK_SERVE_LISTEN, value: ":7401"}
- {name: TIDEMARK_SERVE_FOUNDERS, value: {{ include "tidemark.founders" . | quote }}}
- {name: TIDEMARK_SERVE_DIR, value: /var/lib/tidemark/node}
- {name: TIDEMARK_SERVE_CREDENTIAL, value: /run/enrolled/credential.pem}
- {name: TIDEMARK_SERVE_MASTER_KEY, value: /run/master-key/master.key}
{{- range $key, $value := omit .Values.store "secret" }}
{{- if $value }}
- {name: TIDEMARK_SERVE_STORE_{{ upper $key }}, value: {{ quote $value }}}
{{- end }}
{{- end }}
{{- if .Values.store.secret }}
{{- range list "access_key" "secret_key" }}
- name: TIDEMARK_SERVE_STORE_{{ upper . }}
  valueFrom: {secretKeyRef: {name: {{ $.Values.store.secret | quote }}, key: {{ . }}}}
{{- end }}
{{- end }}
{{- range $key, $value := .Values.nodes.settings }}
- {name: TIDEMARK_SERVE_{{ $key }}, value: {{ ternary $value (toJson $value) (kindIs "string" $value) | quote }}}
{{- end }}
{{- end }}
