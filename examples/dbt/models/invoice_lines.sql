{{ config(materialized="incremental", incremental_strategy="refresh", sort_by="shipment_id") }}

SELECT * FROM {{ ref("priced_shipments") }}
