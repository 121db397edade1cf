-- The latest event of each shipment. The same text runs in DuckDB and Spark SQL.
SELECT
  event_id, shipment_id, customer_id, event_timestamp, event_type, carrier_code, container_number,
  weight_kg, accessorial_fee
FROM (
  SELECT *,
    row_number() OVER (PARTITION BY shipment_id ORDER BY event_timestamp DESC, event_id DESC) AS event_rank
  FROM events
) AS ranked_events
WHERE event_rank = 1
