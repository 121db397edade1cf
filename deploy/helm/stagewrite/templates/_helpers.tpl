{{/* Templates that take a role are called with (list $ "worker"). */}}

{{- define "stagewrite.selector" -}}
app.kubernetes.io/name: stagewrite
app.kubernetes.io/instance: {{ (first .).Release.Name }}
app.kubernetes.io/component: {{ last . }}
{{- end }}

{{- define "stagewrite.metadata" -}}
name: {{ (first .).Release.Name }}-{{ last . }}
labels: {{- include "stagewrite.selector" . | nindent 2 }}
{{- end }}

{{/* The DNS domain of a stateful set's pods. */}}
{{- define "stagewrite.domain" -}}
{{- $root := first . -}}
{{ $root.Release.Name }}-{{ last . }}.{{ $root.Release.Namespace }}.svc.{{ $root.Values.clusterDomain }}
{{- end }}

{{/* Takes (list $ role count prefix port), and joins the addresses of a stateful set's pods with commas. */}}
{{- define "stagewrite.addresses" -}}
{{- $root := first . }}
{{- $role := index . 1 }}
{{- $addresses := list }}
{{- range $index := until (int (index . 2)) }}
{{- $host := printf "%s-%s-%d.%s" $root.Release.Name $role $index (include "stagewrite.domain" (list $root $role)) }}
{{- $addresses = append $addresses (printf "%s%s:%d" (index $ 3) $host (index $ 4)) }}
{{- end }}
{{- join "," $addresses }}
{{- end }}

{{- define "stagewrite.scheme" -}}
{{ ternary "https" "http" .Values.tls.enabled }}
{{- end }}

{{/* Gives the pods of a stateful set their names. Peers must find each other before they are ready. */}}
{{- define "stagewrite.headlessService" -}}
apiVersion: v1
kind: Service
metadata: {{- include "stagewrite.metadata" . | nindent 2 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "stagewrite.selector" . | nindent 4 }}
{{- end }}

{{- define "stagewrite.disruptionBudget" -}}
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {{- include "stagewrite.metadata" . | nindent 2 }}
spec:
  maxUnavailable: {{ (get (first .).Values (last .)).maxUnavailable | default 1 }}
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels: {{- include "stagewrite.selector" . | nindent 6 }}
{{- end }}

{{/* A pod template, up to the properties of its container that differ between roles. */}}
{{- define "stagewrite.pod" -}}
{{- $root := first . }}
{{- $role := last . }}
{{- $values := $root.Values }}
{{- $settings := get $values $role -}}
metadata:
  labels: {{- include "stagewrite.selector" . | nindent 4 }}
  annotations:
    # A changed variable replaces the pods.
    checksum/variables: {{ include (print $root.Template.BasePath "/variables.yaml") $root | sha256sum }}
spec:
  serviceAccountName: {{ $root.Release.Name }}
  automountServiceAccountToken: false
  # Kubernetes would add variables such as STAGEWRITE_PORT.
  enableServiceLinks: false
  imagePullSecrets: {{ toJson $values.image.pullSecrets }}
  nodeSelector: {{ toJson $settings.nodeSelector }}
  tolerations: {{ toJson $settings.tolerations }}
  terminationGracePeriodSeconds: {{ add ($settings.drainSeconds | default 25) 5 }}
  securityContext: {runAsNonRoot: true, runAsUser: 10001, fsGroup: 10001, seccompProfile: {type: RuntimeDefault}}
  {{- if ne $role "worker" }}
  topologySpreadConstraints:
    - maxSkew: 1
      topologyKey: kubernetes.io/hostname
      whenUnsatisfiable: DoNotSchedule
      labelSelector:
        matchLabels: {{- include "stagewrite.selector" . | nindent 10 }}
  {{- end }}
  volumes:
    - {name: scratch, emptyDir: {}}
    - {name: shared-memory, emptyDir: {medium: Memory}}
    {{- if $values.tls.enabled }}
    - name: tls
      secret: {secretName: {{ $values.tls.secret | default (print $root.Release.Name "-tls") }}}
    {{- end }}
    {{- if $values.catalogsSecret }}
    - name: catalogs
      secret: {secretName: {{ $values.catalogsSecret }}}
    {{- end }}
    {{- if and $values.usersSecret (eq $role "coordinator") }}
    - name: users
      secret: {secretName: {{ $values.usersSecret }}}
    {{- end }}
  containers:
    - name: {{ $role }}
      image: "{{ required "Set image.repository to the registry path of your image" $values.image.repository }}:{{ $values.image.tag | default $root.Chart.AppVersion }}"
      securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
      envFrom:
        - configMapRef: {name: {{ $root.Release.Name }}}
        - secretRef: {name: {{ $values.credentialsSecret | default $root.Release.Name }}}
      env:
        - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
        - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
        {{- if ne $role "store" }}
        # Only store nodes may know this secret.
        - {name: STAGEWRITE_PEER_SECRET, value: ""}
        {{- end }}
      volumeMounts:
        - {name: scratch, mountPath: /tmp}
        - {name: shared-memory, mountPath: /dev/shm}
        {{- if $values.tls.enabled }}
        - {name: tls, mountPath: /etc/stagewrite/tls, readOnly: true}
        {{- end }}
        {{- if $values.catalogsSecret }}
        - {name: catalogs, mountPath: /etc/stagewrite/catalogs, readOnly: true}
        {{- end }}
        {{- if and $values.usersSecret (eq $role "coordinator") }}
        - {name: users, mountPath: /etc/stagewrite/users, readOnly: true}
        {{- end }}
        {{- if eq $role "store" }}
        - {name: data, mountPath: /data}
        {{- end }}
      readinessProbe:
        httpGet: {path: /healthz, port: http, scheme: {{ include "stagewrite.scheme" $root | upper }}}
        periodSeconds: 2
      # A node that has lost the store or its coordinators is not ready, but a restart would not help it.
      livenessProbe:
        tcpSocket: {port: http}
        periodSeconds: 10
        failureThreshold: 30
{{- end }}

{{/* Not empty if the installed store has several nodes, of which one is not ready. */}}
{{- define "stagewrite.isStoreDegraded" -}}
{{- $store := lookup "apps/v1" "StatefulSet" .Release.Namespace (print .Release.Name "-store") }}
{{- $replicaCount := int (dig "spec" "replicas" 0 $store) }}
{{- if and (gt $replicaCount 1) (lt (int (dig "status" "readyReplicas" 0 $store)) $replicaCount) }}true{{ end }}
{{- end }}
