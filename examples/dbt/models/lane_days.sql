-- Each lane with an event of this night is computed again.
-- depends_on: {{ ref("events") }}
{{ config(materialized="incremental", incremental_strategy="delete+insert", unique_key="lane") }}

SELECT lane, day, count(*) AS shipment_count FROM {{ ref("shipments") }}
{% if is_incremental() %}WHERE lane IN (SELECT lane FROM {{ ref("events") }} WHERE day = '{{ var("day") }}'){% endif %}
GROUP BY lane, day
