{{- $labels := include "tidemark.labels" (list . "node") }}
{{- if lt (int .Values.nodes.count) (int .Values.nodes.founders) }}
{{- fail "nodes.count: use no fewer than nodes.founders" }}
{{- end }}
{{- if and (eq .Values.secondSite "drill") (dig "spec" "replicas" 0 (lookup "apps/v1" "StatefulSet" .Release.Namespace .Release.Name)) }}
{{- fail "secondSite=drill would stop this release's nodes; it is only for a new release in the mirror's region" }}
{{- end }}
apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ .Release.Name }}-node
  annotations: {{ toJson .Values.nodes.serviceAccountAnnotations }}
automountServiceAccountToken: false
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
spec:
  clusterIP: None
  # No node is ready until it has reached the others.
  publishNotReadyAddresses: true
  selector: {{- $labels | nindent 4 }}
  ports: [{name: https, port: 7401}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- $labels | nindent 6 }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}
spec:
  serviceName: {{ .Release.Name }}
  replicas: {{ ternary 0 (int .Values.nodes.count) (eq .Values.secondSite "drill") }}
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
    spec:
      serviceAccountName: {{ .Release.Name }}-node
      enableServiceLinks: false
      imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
      # A minute for the other nodes to come back, and then half a minute for a clean stop.
      terminationGracePeriodSeconds: 105
      {{- include "tidemark.unprivilegedPod" . | nindent 6 }}
      {{- include "tidemark.placement" (list . "node") | nindent 6 }}
      initContainers: {{- include "tidemark.enrol" . | nindent 8 }}
      containers:
        - name: node
          {{- include "tidemark.image" . | nindent 10 }}
          {{- include "tidemark.unprivileged" . | nindent 10 }}
          args: [serve, --json, --config, /run/enrolled/node.toml]
          ports: [{name: https, containerPort: 7401}]
          env:
            - name: POD
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - {name: TIDEMARK_SERVE_URL, value: "https://$(POD).{{ include "tidemark.nodeDomain" . }}:7401"}
            {{- include "tidemark.nodeSettings" . | nindent 12 }}
            # These are for the commands that are run in the pod.
            - {name: TIDEMARK_NODE, value: $(TIDEMARK_SERVE_URL)}
            - {name: TIDEMARK_CREDENTIAL, value: /run/enrolled/credential.pem}
          resources: {{ toJson .Values.nodes.resources }}
          # There is no liveness probe. A node that hangs loses its shards anyway, and one that is loading must not be killed.
          readinessProbe:
            httpGet: {scheme: HTTPS, port: https, path: /readyz}
            periodSeconds: 5
            timeoutSeconds: 5
          lifecycle:
            preStop:
              exec:
                command: [/usr/bin/tidemark, node, may-stop, --config, /run/enrolled/node.toml, --wait, 60s, --timeout, 70s]
          volumeMounts:
            - {name: data, mountPath: /var/lib/tidemark}
            - {name: tmp, mountPath: /tmp}
            - {name: enrolled, mountPath: /run/enrolled, readOnly: true}
            - {name: master-key, mountPath: /run/master-key, readOnly: true}
      volumes:
        {{- include "tidemark.enrolVolumes" . | nindent 8 }}
        - name: tmp
          emptyDir: {}
        - name: master-key
          secret: {secretName: {{ .Values.masterKeySecret | quote }}, defaultMode: 0440}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.nodes.storageClass }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: {storage: {{ .Values.nodes.storage | quote }}}
