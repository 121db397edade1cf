-- semi_join
SELECT a.id FROM events a SEMI JOIN events b ON b.customer = a.customer AND b.depot <> a.depot
-- anti_join
SELECT a.id FROM events a ANTI JOIN events b ON b.customer = a.customer AND b.id <> a.id AND b.amount <> a.amount
-- range_semi_join
SELECT id FROM events SEMI JOIN (SELECT range AS band, range * 500 AS low, range * 500 + 250 AS high FROM range(200))
ON amount >= low AND amount < high AND id + band >= 0
-- exists
SELECT id FROM events a WHERE EXISTS (FROM events b WHERE b.customer = a.customer AND b.id <> a.id);
SELECT a.id FROM events a SEMI JOIN events b ON b.customer = a.customer AND b.id <> a.id
-- small_exists
SELECT id FROM events a WHERE a.depot = 7 AND EXISTS (FROM events b WHERE b.customer = a.customer AND b.id <> a.id);
SELECT id FROM events JOIN (SELECT customer FROM events GROUP BY ALL HAVING count(*) > 1) USING (customer) WHERE depot = 7
-- outer_join
SELECT a.id, b.id AS other FROM events a LEFT JOIN (FROM events WHERE id % 100000 = 0) b ON b.customer = a.customer AND a.depot = 7
-- computed_outer_join
SELECT a.id, b.id AS other FROM events a LEFT JOIN (FROM events WHERE id % 10000 = 0) b ON b.customer = a.customer AND a.amount + a.depot < 50
-- rows_frame
SELECT id, sum(amount) OVER (PARTITION BY customer ORDER BY id ROWS 10000 PRECEDING)::BIGINT AS total FROM events
-- running_sum
SELECT id, sum(fee) OVER (PARTITION BY customer ORDER BY id) AS total FROM events
-- running_quotients
SELECT id, round(sum(fee / day_count) OVER (PARTITION BY customer ORDER BY id), 2) AS total FROM events
-- percentiles
SELECT customer % 100 AS segment, list_sum(quantile_cont(amount, list_transform(range(1, 200), lambda n: n / 200))) AS total FROM events GROUP BY ALL
-- medians
SELECT customer, median(amount) AS a, median(depot) AS b, median(day_count) AS c, median(id) AS d, median(amount + depot) AS e, median(amount - depot) AS f
FROM events GROUP BY customer
-- in_list
SELECT id FROM events WHERE amount IN ($values)
-- guarded_in_list
SELECT id FROM events WHERE depot IN (SELECT range FROM range(3)) OR amount + depot IN ($values)
-- deduplication
FROM events QUALIFY row_number() OVER (PARTITION BY customer, depot ORDER BY id DESC) = 1
-- refresh_aggregate
SELECT customer, depot, sum(fee) AS total FROM events GROUP BY ALL
-- refresh_join
WITH latest AS (FROM events QUALIFY row_number() OVER (PARTITION BY customer ORDER BY id DESC) = 1),
earliest AS (FROM events QUALIFY row_number() OVER (PARTITION BY customer ORDER BY id) = 1)
SELECT a.id, b.id AS other, rank() OVER (PARTITION BY a.depot ORDER BY b.amount) AS amount_rank FROM latest a JOIN earliest b USING (customer)
