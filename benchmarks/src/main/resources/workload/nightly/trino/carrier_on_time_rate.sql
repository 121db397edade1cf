-- On-time rate for each carrier and week: a join of two large tables, then an aggregation.
SELECT s.carrier_id, date_trunc('week', e.event_time) AS delivery_week, count(*) AS delivery_count,
  count(*) FILTER (WHERE e.event_time <= s.promised_at) * 1e0 / count(*) AS on_time_fraction
FROM events e
JOIN shipments s USING (shipment_id)
WHERE e.event_type = 'DELIVERED'
GROUP BY 1, 2
