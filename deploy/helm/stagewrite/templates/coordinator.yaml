{{- $role := list . "coordinator" -}}
apiVersion: apps/v1
kind: StatefulSet
metadata: {{- include "stagewrite.metadata" $role | nindent 2 }}
spec:
  replicas: 2
  podManagementPolicy: Parallel
  serviceName: {{ .Release.Name }}-coordinator
  selector:
    matchLabels: {{- include "stagewrite.selector" $role | nindent 6 }}
  template: {{- include "stagewrite.pod" $role | nindent 4 }}
          command:
            - stagewrite
            - coordinator
            - --host=0.0.0.0
            - --advertised-host=$(POD_NAME).{{ include "stagewrite.domain" $role }}
            - --warehouse={{ trimSuffix "/" .Values.warehouse }}
            - --state={{ trimSuffix "/" .Values.warehouse }}/_cluster/{{ .Release.Namespace }}/{{ .Release.Name }}
            {{- if .Values.usersSecret }}
            - --users=/etc/stagewrite/users/users.json
            {{- end }}
          args: {{ toJson .Values.coordinator.arguments }}
          ports: [{name: http, containerPort: 8100}]
          resources: {{ toJson .Values.coordinator.resources }}
---
{{ include "stagewrite.headlessService" $role }}
---
{{ include "stagewrite.disruptionBudget" $role }}
---
# The address for clients. A standby forwards their requests.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
spec:
  selector: {{- include "stagewrite.selector" $role | nindent 4 }}
  ports: [{name: http, port: 8100}]
