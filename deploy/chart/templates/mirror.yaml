{{- if .Values.mirror.secret }}
{{- $labels := include "tidemark.labels" (list . "mirror") }}
apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ .Release.Name }}-mirror
  annotations: {{ toJson .Values.mirror.serviceAccountAnnotations }}
automountServiceAccountToken: false
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ .Release.Name }}-mirror
spec:
  replicas: {{ int .Values.mirror.count }}
  strategy:
    rollingUpdate: {maxSurge: 0, maxUnavailable: 1}
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
    spec:
      serviceAccountName: {{ .Release.Name }}-mirror
      enableServiceLinks: false
      imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
      {{- include "tidemark.unprivilegedPod" . | nindent 6 }}
      {{- include "tidemark.placement" (list . "mirror") | nindent 6 }}
      initContainers: {{- include "tidemark.enrol" . | nindent 8 }}
      containers:
        - name: mirror
          {{- include "tidemark.image" . | nindent 10 }}
          {{- include "tidemark.unprivileged" . | nindent 10 }}
          args: [mirror, --json, --config, /run/mirror/mirror.toml]
          env:
            - {name: TIDEMARK_NODE, value: {{ include "tidemark.founders" . | quote }}}
            - {name: TIDEMARK_CREDENTIAL, value: /run/enrolled/credential.pem}
          resources: {{ toJson .Values.mirror.resources }}
          volumeMounts:
            - {name: enrolled, mountPath: /run/enrolled, readOnly: true}
            - {name: mirror, mountPath: /run/mirror, readOnly: true}
      volumes:
        {{- include "tidemark.enrolVolumes" . | nindent 8 }}
        - name: mirror
          secret: {secretName: {{ .Values.mirror.secret | quote }}, defaultMode: 0440}
{{- end }}
