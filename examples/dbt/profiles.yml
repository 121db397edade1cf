freight:
  target: default
  outputs:
    default:
      type: stagewrite
      schema: "{{ env_var('FREIGHT_SCHEMA', 'freight') }}"
      threads: 4
      inputs:
        landing.events: "{{ env_var('FREIGHT_EVENTS') }}"
