{{- if .Values.metrics.apiKeySecret }}
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata:
  name: {{ .Release.Name }}
spec:
  selector:
    matchLabels: {{- include "tidemark.labels" (list . "node") | nindent 6 }}
  # Each node's certificate has only its own name, so each needs an endpoint of its own.
  podMetricsEndpoints:
    {{- range $i := until (int .Values.nodes.count) }}
    - port: https
      scheme: https
      authorization:
        credentials: {name: {{ $.Values.metrics.apiKeySecret | quote }}, key: key}
      tlsConfig:
        serverName: {{ $.Release.Name }}-{{ $i }}.{{ include "tidemark.nodeDomain" $ }}
        ca:
          configMap: {name: {{ $.Release.Name }}-authority, key: authority.crt}
      relabelings:
        - {action: keep, sourceLabels: [__meta_kubernetes_pod_name], regex: {{ $.Release.Name }}-{{ $i }}}
    {{- end }}
{{- end }}
