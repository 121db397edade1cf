apiVersion: v2
name: stagewrite
description: Publishes one parallel SQL query as one Apache Iceberg table version.
version: 0.5.0
appVersion: "0.5.0"
kubeVersion: ">=1.28.0-0"
