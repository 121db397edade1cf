-- The latest event of each container. The events are not ordered by this key, so it needs an exchange.
SELECT
  event_id, shipment_id, customer_id, event_timestamp, event_type, carrier_code, container_number,
  weight_kg, accessorial_fee
FROM (
  SELECT *,
    row_number() OVER (PARTITION BY container_number ORDER BY event_timestamp DESC, event_id DESC) AS event_rank
  FROM events
) AS ranked_events
WHERE event_rank = 1
