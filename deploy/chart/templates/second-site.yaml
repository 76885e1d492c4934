{{/* This job runs a command of the mirror's with a node's settings. */}}
{{- define "tidemark.secondSiteJob" -}}
backoffLimit: {{ ternary 0 6 (eq .Values.secondSite "drill") }}
template:
  metadata:
    labels: {{- include "tidemark.labels" (list . .Values.secondSite) | nindent 6 }}
  spec:
    restartPolicy: Never
    serviceAccountName: {{ .Release.Name }}-node
    enableServiceLinks: false
    imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
    {{- include "tidemark.unprivilegedPod" . | nindent 4 }}
    {{- include "tidemark.placement" (list . .Values.secondSite) | nindent 4 }}
    initContainers: {{- include "tidemark.enrol" . | nindent 6 }}
    containers:
      - name: {{ .Values.secondSite }}
        {{- include "tidemark.image" . | nindent 8 }}
        {{- include "tidemark.unprivileged" . | nindent 8 }}
        args:
          - mirror
          - {{ .Values.secondSite }}
          - --config=/run/enrolled/node.toml
          {{- if eq .Values.secondSite "promote" }}
          - --yes
          {{- with .Values.promoteTo }}
          - --to={{ . }}
          {{- end }}
          {{- end }}
        env:
          - {name: TIDEMARK_SERVE_URL, value: "https://{{ .Release.Name }}-0.{{ include "tidemark.nodeDomain" . }}:7401"}
          {{- include "tidemark.nodeSettings" . | nindent 10 }}
        volumeMounts:
          - {name: data, mountPath: /var/lib/tidemark}
          - {name: enrolled, mountPath: /run/enrolled, readOnly: true}
          - {name: master-key, mountPath: /run/master-key, readOnly: true}
    volumes:
      {{- include "tidemark.enrolVolumes" . | nindent 6 }}
      - name: data
        emptyDir: {}
      - name: master-key
        secret: {secretName: {{ .Values.masterKeySecret | quote }}, defaultMode: 0440}
{{- end }}
{{- if eq .Values.secondSite "drill" }}
apiVersion: batch/v1
kind: CronJob
metadata:
  name: {{ .Release.Name }}-drill
spec:
  schedule: "@daily"
  concurrencyPolicy: Forbid
  jobTemplate:
    spec: {{- include "tidemark.secondSiteJob" . | nindent 6 }}
{{- else if eq .Values.secondSite "promote" }}
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ .Release.Name }}-promote
spec: {{- include "tidemark.secondSiteJob" . | nindent 2 }}
{{- end }}
