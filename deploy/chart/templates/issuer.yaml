{{- $labels := include "tidemark.labels" (list . "issuer") }}
{{- $name := printf "%s-issuer" .Release.Name }}
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}-authority
data:
  authority.crt: {{ .Values.authority | quote }}
---
apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ $name }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata:
  name: {{ .Release.Namespace }}:{{ $name }}
rules:
  - {apiGroups: [authentication.k8s.io], resources: [tokenreviews], verbs: [create]}
  - {apiGroups: [""], resources: [nodes], verbs: [get]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata:
  name: {{ .Release.Namespace }}:{{ $name }}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: "{{ .Release.Namespace }}:{{ $name }}"}
subjects:
  - {kind: ServiceAccount, namespace: {{ .Release.Namespace | quote }}, name: {{ $name }}}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}
spec:
  clusterIP: None
  selector: {{- $labels | nindent 4 }}
  ports: [{name: https, port: 7403}]
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ $name }}
spec:
  replicas: {{ ternary 1 2 .Values.shareMachines }}
  strategy:
    rollingUpdate: {maxSurge: 0, maxUnavailable: 1}
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
    spec:
      serviceAccountName: {{ $name }}
      enableServiceLinks: false
      imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
      {{- include "tidemark.unprivilegedPod" . | nindent 6 }}
      {{- include "tidemark.placement" (list . "issuer") | nindent 6 }}
      containers:
        - name: issuer
          {{- include "tidemark.image" . | nindent 10 }}
          {{- include "tidemark.unprivileged" . | nindent 10 }}
          args:
            - certs
            - serve
            - --dir=/run/authority
            - --name={{ include "tidemark.issuerName" . }}
            - --hosts={{ .Release.Namespace }}:{{ .Release.Name }}-agent
            - --nodes={{ .Release.Namespace }}:{{ .Release.Name }}-node
            - --mirrors={{ .Release.Namespace }}:{{ .Release.Name }}-mirror
            - --node-domain={{ include "tidemark.nodeDomain" . }}
          ports: [{name: https, containerPort: 7403}]
          resources:
            requests: {cpu: 10m, memory: 64Mi}
          readinessProbe:
            httpGet: {scheme: HTTPS, port: https, path: /healthz}
            periodSeconds: 5
            timeoutSeconds: 5
          volumeMounts:
            - {name: authority, mountPath: /run/authority, readOnly: true}
      volumes:
        - name: authority
          secret: {secretName: {{ .Values.authoritySecret | quote }}, defaultMode: 0440}
