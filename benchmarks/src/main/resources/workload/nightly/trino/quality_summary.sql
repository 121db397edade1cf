-- One row of data-quality counters and control totals.
SELECT count(*) AS row_count,
  count(*) FILTER (WHERE customer_id IS NULL) AS null_customer_count,
  count(*) FILTER (WHERE weight_kg <= 0) AS invalid_weight_count,
  count(*) FILTER (WHERE ingested_at > event_time + INTERVAL '1' DAY) AS late_event_count,
  sum(charge_amount) AS total_charge, max(ingested_at) AS last_ingested_at
FROM events
