{{- $prefix := print (include "stagewrite.scheme" .) "://" -}}
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}
data:
  AWS_REGION: {{ quote .Values.region }}
  STAGEWRITE_COORDINATORS: {{ include "stagewrite.addresses" (list . "coordinator" 2 $prefix 8100) }}
  {{- if .Values.store.enabled }}
  STAGEWRITE_S3_ENDPOINTS: {{ include "stagewrite.addresses" (list . "store" .Values.store.replicas $prefix 9000) }}
  {{- end }}
  {{- if .Values.tls.enabled }}
  STAGEWRITE_TLS_CA: /etc/stagewrite/tls/ca.crt
  STAGEWRITE_TLS_CERTIFICATE: /etc/stagewrite/tls/tls.crt
  STAGEWRITE_TLS_KEY: /etc/stagewrite/tls/tls.key
  {{- else }}
  STAGEWRITE_TRUSTED_NETWORK: "true"
  {{- end }}
  {{- if .Values.catalogsSecret }}
  STAGEWRITE_CATALOGS: /etc/stagewrite/catalogs/catalogs.properties
  {{- end }}
  {{- range $name, $value := .Values.variables }}
  {{ $name }}: {{ quote $value }}
  {{- end }}
