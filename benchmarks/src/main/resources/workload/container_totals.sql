-- One row per container. The events are not ordered by this key, so it needs an exchange.
SELECT
  container_number,
  count(*) AS event_count,
  min(event_timestamp) AS first_event_timestamp,
  max(event_timestamp) AS last_event_timestamp,
  max(weight_kg) AS weight_kg,
  CAST(sum(accessorial_fee) AS DECIMAL(18, 2)) AS accessorial_fee_total
FROM events
GROUP BY container_number
