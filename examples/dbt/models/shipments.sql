{{ config(materialized="incremental", unique_key="shipment_id", on_schema_change="append_new_columns") }}

SELECT * FROM {{ ref("events") }}
{% if is_incremental() %}WHERE day >= (SELECT coalesce(max(day), DATE '0001-01-01') FROM {{ this }}){% endif %}
QUALIFY row_number() OVER (PARTITION BY shipment_id ORDER BY day DESC) = 1
