{{- if .Values.store.enabled }}
{{- $role := list . "store" }}
{{- if eq (int .Values.store.replicas) 2 }}
{{- fail "store.replicas must be 1, or at least 3" }}
{{- end }}
apiVersion: apps/v1
kind: StatefulSet
metadata: {{- include "stagewrite.metadata" $role | nindent 2 }}
spec:
  replicas: {{ .Values.store.replicas }}
  podManagementPolicy: Parallel
  {{- if include "stagewrite.isStoreDegraded" . }}
  # With this policy a rolling update restarts the last pod although another is down, which ends their groups' majority.
  updateStrategy: {type: OnDelete, rollingUpdate: null}
  {{- else }}
  updateStrategy: {type: RollingUpdate, rollingUpdate: {partition: 0}}
  {{- end }}
  serviceName: {{ .Release.Name }}-store
  selector:
    matchLabels: {{- include "stagewrite.selector" $role | nindent 6 }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.store.storageClass }}
        storageClassName: {{ . }}
        {{- end }}
        resources: {requests: {storage: {{ .Values.store.size }}}}
  template: {{- include "stagewrite.pod" $role | nindent 4 }}
          command:
            - bash
            - -c
            - exec stagewrite store --node-index="${POD_NAME##*-}" "$@"
            - stagewrite
            - --host=0.0.0.0
            - --directory=/data
            - --peers={{ include "stagewrite.addresses" (list . "store" .Values.store.replicas "" 9100) }}
          ports: [{name: http, containerPort: 9000}]
          resources: {{ toJson .Values.store.resources }}
---
{{ include "stagewrite.headlessService" $role }}
---
{{ include "stagewrite.disruptionBudget" $role }}
{{- end }}
