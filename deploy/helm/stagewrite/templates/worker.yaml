{{- $role := list . "worker" -}}
{{- $worker := .Values.worker -}}
apiVersion: apps/v1
kind: Deployment
metadata: {{- include "stagewrite.metadata" $role | nindent 2 }}
spec:
  {{- if not .Values.autoscaling.enabled }}
  replicas: {{ $worker.replicas }}
  {{- end }}
  selector:
    matchLabels: {{- include "stagewrite.selector" $role | nindent 6 }}
  template: {{- include "stagewrite.pod" $role | nindent 4 }}
          # The cluster's DNS resolves this form of a pod's address, and one wildcard certificate covers it.
          command:
            - bash
            - -c
            - exec stagewrite worker --advertised-host="{{ if .Values.tls.enabled }}${POD_IP//[.:]/-}.{{ .Release.Namespace }}.pod.{{ .Values.clusterDomain }}{{ else }}$POD_IP{{ end }}" "$@"
            - stagewrite
            - --host=0.0.0.0
            - --port=8200
            - --exchange-port=8201
            - --directory=/tmp
            - --slots={{ $worker.cores }}
            - --drain-timeout={{ $worker.drainSeconds }}s
          args: {{ toJson $worker.arguments }}
          ports: [{name: http, containerPort: 8200}, {name: exchange, containerPort: 8201}]
          resources:
            requests: {cpu: {{ quote $worker.cores }}, memory: {{ $worker.memory }}, ephemeral-storage: {{ $worker.scratchSize }}}
            limits: {memory: {{ $worker.memory }}}
---
{{ include "stagewrite.disruptionBudget" $role }}
{{- if .Values.autoscaling.enabled }}
---
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata: {{- include "stagewrite.metadata" $role | nindent 2 }}
spec:
  scaleTargetRef: {apiVersion: apps/v1, kind: Deployment, name: {{ .Release.Name }}-worker}
  minReplicas: {{ .Values.autoscaling.minReplicas }}
  maxReplicas: {{ .Values.autoscaling.maxReplicas }}
  metrics:
    - type: External
      external:
        metric: {name: stagewrite_coordinator_desired_slots}
        target: {type: AverageValue, averageValue: {{ quote $worker.cores }}}
  behavior:
    scaleUp:
      policies: [{type: Pods, value: {{ .Values.autoscaling.maxReplicas }}, periodSeconds: 15}]
    scaleDown:
      stabilizationWindowSeconds: {{ .Values.autoscaling.scaleDownDelaySeconds }}
{{- end }}
