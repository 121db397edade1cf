-- Temperature alerts of the last 3 days, from the JSON payload.
SELECT event_id, shipment_id, event_time, CAST(json_extract_scalar(payload, '$.temperature_c') AS INTEGER) AS temperature_c,
  current_timestamp AS loaded_at
FROM events
WHERE ingest_date >= current_date - INTERVAL '3' DAY
  AND CAST(json_extract_scalar(payload, '$.temperature_c') AS INTEGER) > 28
