# A generated secret keeps its values over upgrades, and outlives the release, as the store's volumes do.
apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ .Release.Name }}
  annotations: {{ toJson .Values.serviceAccount.annotations }}
{{- if not .Values.credentialsSecret }}
{{- $stored := (lookup "v1" "Secret" .Release.Namespace .Release.Name).data | default dict }}
{{- $names := list "STAGEWRITE_TOKEN" "STAGEWRITE_READ_TOKEN" }}
{{- if .Values.store.enabled }}
{{- $names = concat $names (list "AWS_ACCESS_KEY_ID" "AWS_SECRET_ACCESS_KEY" "STAGEWRITE_PEER_SECRET") }}
{{- end }}
---
apiVersion: v1
kind: Secret
metadata:
  name: {{ .Release.Name }}
  annotations: {helm.sh/resource-policy: keep}
data:
  {{- range $names }}
  {{ . }}: {{ get $stored . | default (randAlphaNum 40 | b64enc) }}
  {{- end }}
{{- end }}
{{- if and .Values.tls.enabled (not .Values.tls.secret) }}
{{- $name := print .Release.Name "-tls" }}
{{- $stored := (lookup "v1" "Secret" .Release.Namespace $name).data }}
---
apiVersion: v1
kind: Secret
type: kubernetes.io/tls
metadata:
  name: {{ $name }}
  annotations: {helm.sh/resource-policy: keep}
{{- if $stored }}
data: {{ toJson $stored }}
{{- else }}
{{- $authority := genCA "stagewrite-ca" 3650 }}
{{- $service := printf "%s.%s.svc" .Release.Name .Release.Namespace }}
{{- $hosts := list $service (print $service "." .Values.clusterDomain) "localhost" }}
{{- $hosts = append $hosts (printf "*.%s.pod.%s" .Release.Namespace .Values.clusterDomain) }}
{{- range list "coordinator" "store" }}
{{- $hosts = append $hosts (print "*." (include "stagewrite.domain" (list $ .))) }}
{{- end }}
{{- $certificate := genSignedCert "stagewrite" nil $hosts 3650 $authority }}
data:
  ca.crt: {{ b64enc $authority.Cert }}
  tls.crt: {{ b64enc $certificate.Cert }}
  tls.key: {{ b64enc $certificate.Key }}
{{- end }}
{{- end }}
