freight:
  target: default
  outputs:
    default:
      type: stagewrite
      schema: "{{ env_var('FREIGHT_SCHEMA', 'freight') }}"
      threads: 4
      inputs:
        landing.events: "{{ env_var('FREIGHT_EVENTS') }}"
      # The first night's weights are whole numbers, so the inferred type would be BIGINT.
      csv_options:
        landing.events: ["type.weight_kg=DECIMAL(9,2)"]
