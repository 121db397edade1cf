image:
  # Required. Build the Dockerfile at the project's root, and push it to your registry.
  repository: ""
  # The default is the chart's appVersion.
  tag: ""
  pullSecrets: []

# The tables that SQL names and the REST catalog serves. The lease is kept below it.
warehouse: s3://warehouse
region: us-east-1
clusterDomain: cluster.local

# Further variables of coordinators and workers, such as STAGEWRITE_ALLOWED_LOCATIONS or AWS_ENDPOINT_URL.
variables: {}

# A secret whose keys are variables: STAGEWRITE_TOKEN, STAGEWRITE_READ_TOKEN, and with the bundled store also
# AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and STAGEWRITE_PEER_SECRET. Without it, the chart generates one.
credentialsSecret: ""

# A secret with the key catalogs.properties, for tables in REST catalogs.
catalogsSecret: ""

# A secret with the key users.json, for named users. Only coordinators mount it.
usersSecret: ""

serviceAccount:
  # For example eks.amazonaws.com/role-arn, which gives the pods their access to S3.
  annotations: {}

tls:
  # false is safe only if nobody else can read or change the pod network's traffic.
  enabled: true
  # A secret with tls.crt, tls.key and ca.crt. Without it, the chart generates one.
  secret: ""

coordinator:
  resources:
    requests: {cpu: "2", memory: 12Gi}
    limits: {memory: 12Gi}
  arguments: []
  nodeSelector: {}
  tolerations: []

worker:
  # Ignored with autoscaling.
  replicas: 4
  # One slot for each core.
  cores: 8
  memory: 32Gi
  scratchSize: 200Gi
  # How long a worker may finish batches and upload exchange data after SIGTERM. Keep it below the notice that
  # your spot machines get: 120 s on AWS, 30 s on Azure and Google Cloud.
  drainSeconds: 25
  # Limits voluntary evictions, such as those of a node upgrade.
  maxUnavailable: 25%
  arguments: []
  # Select and tolerate your spot machines here.
  nodeSelector: {}
  tolerations: []

autoscaling:
  # Needs an adapter that serves stagewrite_coordinator_desired_slots as an external metric.
  enabled: false
  # 0 needs the feature gate HPAScaleToZero.
  minReplicas: 1
  maxReplicas: 600
  scaleDownDelaySeconds: 120

# The bundled S3 service, for clusters without one. Its node count cannot change later.
store:
  enabled: false
  replicas: 3
  size: 500Gi
  storageClass: ""
  resources:
    requests: {cpu: "2", memory: 8Gi}
    limits: {memory: 8Gi}
  nodeSelector: {}
  tolerations: []
