SELECT shipment_id, lane, day, round(weight_kg * price_per_kg * 119 / 100, 2)::DECIMAL(18, 2) AS amount
FROM {{ ref("shipments") }} JOIN {{ ref("rates") }} USING (lane)
