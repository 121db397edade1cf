snapshots:
  - name: shipment_history
    relation: ref('shipments')
    config: {unique_key: shipment_id, strategy: check, check_cols: [status]}
