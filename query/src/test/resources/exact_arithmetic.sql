-- Each case is a query over the table t of ArithmeticFixture, and a line with its rows or a part of its error message.
-- That line starts with "same" if the rules must not change the query.

SELECT round(amount * 15 / 100, 2) FROM t
-- 0.23; 0.62; -0.62; NULL

SELECT round(total, 0), round_even(total, 0), floor(total), ceil(-total), trunc(-total), total = 0.5, total > 0.4 FROM (SELECT n, sum(1 / nullif(d, 0)) OVER (ORDER BY n) AS total FROM (VALUES (0, 0), (1, 3), (2, 6), (3, 2), (4, 7)) v(n, d)) ORDER BY n
-- NULL|NULL|NULL|NULL|NULL|NULL|NULL; 0.0|0.0|0.0|0.0|0.0|false|false; 1.0|0.0|0.0|0.0|0.0|true|true; 1.0|1.0|1.0|-1.0|-1.0|false|true; 1.0|1.0|1.0|-1.0|-1.0|false|true

SELECT round(sum(1 / nullif(d, 0)) OVER w, 0), floor(sum(1 / nullif(d, 0)) OVER w), sum(1 / nullif(d, 0)) OVER w > 0.5 FROM (VALUES (0, 0), (1, 3), (2, 6), (3, 2), (4, 7)) v(n, d) WINDOW w AS (ORDER BY n) ORDER BY n
-- NULL|NULL|NULL; 0.0|0.0|false; 1.0|0.0|false; 1.0|1.0|true; 1.0|1.0|true

SELECT (amount * 15 / 100)::DECIMAL(18, 2), (amount / 0.2)::INTEGER FROM t
-- 0.23|8; 0.62|21; -0.62|-21; NULL|NULL

SELECT floor(amount / 0.05), ceil(amount / 0.05), trunc(amount / 0.05), fdiv(amount, 0.05), fmod(amount, 0.05) = 0, (amount / 1) % 0.05 = 0, floor(amount // 0.05) FROM t WHERE id = 2
-- 82.0|82.0|82.0|82.0|true|true|82.0

SELECT round_even(amount * 15 / 100, 2), round(amount * 1500 / 100, -1), round(amount * 15 / 100, 1 + 1), round(amount * 15 / 100, id) FROM t WHERE id < 3
-- 0.22|20.0|0.23|0.2; 0.62|60.0|0.62|0.62

SELECT round(1005 / 1000, 2), round(amount * (15 / 100), 2), floor(amount / (0.04 + 0.01)), ceil(days) * 0.1 = 0.7 FROM t WHERE id = 2
-- 1.01|0.62|82.0|true

SELECT amount / 0.05 = 82, amount / 0.05 IN (1, 82), amount / 0.05 BETWEEN 82 AND 83, amount / 0.05 IS DISTINCT FROM 82, CASE amount / 0.05 WHEN 82 THEN 1 END, nullif(amount / 0.05, 82), sign(amount / 0.05 - 82), (amount / 0.05 - 82)::BOOLEAN, amount / 0.05 = '82', amount / 0.05 NOT IN (1, NULL) FROM t WHERE id = 2
-- true|true|true|false|1|NULL|0|false|true|NULL

SELECT floor(coalesce(amount / 0.05, 0)), floor(abs(amount / 0.05)), floor(greatest(amount / 0.05, 31, NULL)), floor(CASE WHEN id = 2 THEN amount / 0.05 END), floor(if(id = 2, amount / 0.05, days)), floor(TRY(-amount / -0.05)) FROM t WHERE id IN (2, 4)
-- 82.0|82.0|82.0|82.0|82.0|82.0; 0.0|NULL|31.0|NULL|NULL|NULL

SELECT floor(CASE WHEN id = 2 THEN label::DECIMAL(9, 2) / 0.05 ELSE 0 END) FROM t WHERE id < 3
-- 0.0; 82.0

SELECT round(amount / days, 2), amount / days < -1000, TRY_CAST(amount / days AS DECIMAL(9, 2)), round(0 / days), 0 / days > 1 / days, round(1 / (1 / days)), TRY((amount / days)::INTEGER) FROM t WHERE id = 3
-- -inf|true|NULL|nan|true|0.0|NULL

SELECT (amount / days)::DECIMAL(9, 2) FROM t
-- error: a divisor is 0

SELECT round(amount // days) FROM t
-- error: Division by zero

SELECT (amount * 1000 / 3)::DECIMAL(3, 2) FROM t
-- error: DECIMAL(3,2)

SELECT round(sum(amount / days), 2), round(sum(amount / days) FILTER (days > 0), 2), round(avg(amount / nullif(days, 0)), 2), sum(1 / (id + 1)) FILTER (id IN (1, 2)) * 6 = 5 FROM t
-- -inf|1.09|0.54|true

SELECT floor(max(amount / 0.05)), ceil(min(amount / 0.05)), floor(arg_max(amount / 0.05, days)), floor(sum(DISTINCT abs(amount) / 0.05)), floor(avg(DISTINCT abs(amount) / 0.05)), median(amount / 0.05) FILTER (id < 3) = 56, median(id) / 25 * 3 = 0.3 FROM t
-- 82.0|-82.0|82.0|112.0|56.0|true|true

SELECT floor(percentile_disc(1) WITHIN GROUP (ORDER BY amount / 0.05)), floor(mode() WITHIN GROUP (ORDER BY abs(amount) / 0.05)) FROM t
-- 82.0|82.0

SELECT floor(wavg(amount, days) / 0.05), floor(list_avg(list(amount)) / 0.05), floor(avg(amount) / 0.05) FROM t WHERE id = 2
-- 82.0|82.0|82.0

SELECT id, floor(sum(amount / 0.05) OVER (ORDER BY id)), floor(lag(amount / 0.05, 1, 0) OVER (ORDER BY id)) FROM t QUALIFY max(amount / 0.05) OVER () = 82
-- 1|30.0|0.0; 2|112.0|30.0; 3|30.0|82.0; 4|30.0|-82.0

SELECT amount / 0.05 AS units, floor(units), round(amount * 15 / 100, 2) AS net, round(net * 25 / 100, 2) AS tax FROM t WHERE units = 82
-- 81.99999999999999|82.0|0.62|0.16

SELECT id, avg(amount) / 0.05 AS amount FROM t GROUP BY id HAVING amount = 82 AND avg(amount) = 4.1
-- 2|81.99999999999999

WITH a(k, q) AS (SELECT id, amount / 0.05 FROM t), b AS (SELECT * RENAME (q AS units) FROM a) SELECT *, floor(x.units) FROM b x JOIN b y USING (k) WHERE y.units = 82
-- 2|81.99999999999999|81.99999999999999|82.0

SELECT s.*, floor(amount) FROM (SELECT * EXCLUDE (label, wide, ratio, rate) REPLACE (amount / 0.05 AS amount) FROM t) s WHERE id = 2
-- 2|81.99999999999999|7|82.0

SELECT * FROM (SELECT id FROM t) a SEMI JOIN (SELECT id, amount / 0.05 AS q FROM t) b ON a.id = b.id AND q = 82
-- 2

SELECT floor(q), floor(q_1), floor(#2), floor("(amount / 0.05)") FROM (SELECT 1 / 2 AS q, amount / 0.05 AS q, amount / 0.05 FROM t WHERE id = 2)
-- 0.0|82.0|82.0|82.0

SELECT j.* FROM ((SELECT amount / 0.05 AS q FROM t) a JOIN range(100) r ON a.q = r.range) j WHERE j.q = 82
-- 81.99999999999999|82

SELECT id, n FROM t ASOF JOIN range(100) r(n) ON amount / 0.05 >= n
-- 1|30; 2|82

SELECT floor(q) FROM t, LATERAL (SELECT amount / 0.05 AS q) WHERE id = 2
-- 82.0

SELECT floor(x / 0.05) FROM t, unnest([amount]) u(x) WHERE id = 2
-- 82.0

SELECT floor(s.x / 0.05), floor(y / 0.05), list_transform([s.x], lambda v, i: floor(v * i / 0.05)) FROM (SELECT {'x': amount} AS s, unnest({'y': amount}) FROM t WHERE id = 2)
-- 82.0|82.0|[82.0]

SELECT floor(q) FROM (SELECT amount / 0.05 AS q FROM t WHERE id = 2 UNION ALL SELECT * FROM (SELECT days FROM t WHERE id = 1) UNION ALL SELECT NULL UNION SELECT unnest([5]))
-- 82.0; 3.0; 5.0; NULL

SELECT floor(q), floor(r) FROM (SELECT amount / 0.05 AS q FROM t WHERE id = 2 UNION ALL BY NAME SELECT 0.3 / 0.1 AS r, 1 AS q)
-- 82.0|NULL; 1.0|3.0

SELECT *, floor(col1) FROM (VALUES (1, 0.3 / 0.1), (2, 4)) v(k)
-- 1|2.9999999999999996|3.0; 2|4.0|4.0

SELECT floor(q) FROM (SELECT DISTINCT abs(amount) / 0.05 AS q FROM t WHERE id IN (2, 3) ORDER BY q LIMIT 5)
-- 82.0

SELECT floor(q), count(*) FROM (SELECT abs(amount) / 0.05 AS q FROM t WHERE id < 4) GROUP BY ROLLUP (q)
-- 30.0|1; 82.0|2; NULL|3

SELECT floor(q), n FROM (SELECT abs(t.amount) / 0.05 AS q, count(*) AS n FROM t GROUP BY abs(amount) / 0.05 HAVING q >= 82)
-- 82.0|2

SELECT q, count(*) AS n, n + 1 FROM (SELECT abs(amount) / 0.05 AS q FROM t) GROUP BY ALL HAVING q >= 82
-- 81.99999999999999|2|3

SELECT floor(abs(amount) / 0.05) AS units, floor(abs(amount) / 0.05)::INTEGER, grouping(floor(abs(amount) / 0.05)) FROM t GROUP BY 1 HAVING units > 81 ORDER BY floor(abs(amount) / 0.05)
-- 82.0|82|0

SELECT id, floor((SELECT avg(abs(u.amount)) / 0.05 FROM t u WHERE abs(u.amount) = t.amount)) FROM t WHERE id < 3
-- 1|30.0; 2|82.0

SELECT id FROM (SELECT id, amount / 0.05 AS q FROM t) s WHERE EXISTS (FROM range(80, 90) WHERE range = q) AND q IN (FROM range(100)) AND (id, 82) IN (SELECT id, amount / 0.05 FROM t) AND q >= ALL (SELECT 82)
-- 2

SELECT q, floor(q) FROM (SELECT (SELECT amount / 0.05 AS x FROM t ORDER BY x DESC LIMIT 1) AS q)
-- 81.99999999999999|82.0

SELECT k::INTEGER FROM (SELECT floor(amount / 0.05) AS k FROM t WHERE id < 3) a FULL JOIN range(82, 84) b(k) USING (k) GROUP BY k
-- 30; 82; 83

WITH RECURSIVE r(n, x) AS (SELECT 0, 1 / 10 UNION ALL SELECT n + 1, x + 1 / 10 FROM r WHERE x < 1) SELECT max(n), max(x) = 1 FROM r
-- 9|true

WITH RECURSIVE r(n, x, y) AS (SELECT 0, 20.10::DECIMAL(9, 2), 1 / 10 UNION ALL SELECT n + 1, x / 20, y * 3 FROM r WHERE n < 1) SELECT x, y = 0.3 FROM r
-- 20.10|false; 1.01|true

SELECT (wide * 3 / 7 / wide * 7)::DECIMAL(38, 30), (wide / 3)::DECIMAL(38, 2), wide / 3 < (wide + 0.01) / 3 FROM (SELECT 100000000000000000000000000000000.00::DECIMAL(38, 2) AS wide)
-- 3.000000000000000000000000000000|33333333333333333333333333333333.33|true

SELECT floor(a / 0.05) FROM (SELECT id, amount FROM t) PIVOT (sum(amount) FOR id IN (2 AS a))
-- 82.0

SELECT amount / 0.05, floor(ratio / 0.05), floor(amount::DOUBLE / 0.05), floor((amount / 0.05)::DOUBLE), floor(amount / 5e-2), floor(sqrt(amount / 0.05)), id // 2 = id % 2, round(amount * 0.15, 2) FROM t WHERE id = 2
-- same: 81.99999999999999|81.0|81.0|81.0|81.0|9.0|false|0.62

SELECT floor(q) FROM (SELECT amount / 0.05 AS q FROM t WHERE id = 2 UNION ALL SELECT ratio FROM t WHERE id = 2)
-- same: 81.0; 4.0

SELECT round(list_sum(list_transform([amount], lambda x: x / 3)), 2) FROM t
-- error: through a list, struct

SELECT round(s.q, 2) FROM (SELECT {'q': amount / 3} AS s FROM t)
-- error: Cast it to DECIMAL before that

SELECT round(q, 2) FROM t, unnest([amount / 3]) u(q)
-- error: through a list, struct

SELECT round(a, 2) FROM (SELECT id, amount FROM t) PIVOT (avg(amount) FOR id IN (2 AS a))
-- error: PIVOT

SELECT 1 FROM (SELECT amount / 0.05 AS id FROM t) a JOIN t USING (id)
-- error: the join key 'id' unless ON compares it

SELECT id FROM t WHERE (id, amount / 0.05) IN ((2, 82))
-- error: a comparison of rows

SELECT floor(q), to_json(s) FROM (SELECT amount / 3 AS q FROM t) s
-- 0.0|{"q":0.5}; 1.0|{"q":1.3666666666666665}; -2.0|{"q":-1.3666666666666665}; NULL|{"q":null}

SELECT round(sum(DISTINCT amount / id), 2) FROM t
-- error: sum(DISTINCT

SELECT coalesce(max(rate), sum(amount)), CASE WHEN count(*) > 0 THEN max(rate) ELSE sum(amount) END, least(max(rate), sum(amount)), [max(rate), sum(amount)], coalesce(NULL::DECIMAL(38, 2), 1.005) * 2 FROM t
-- 1.0049|1.0049|1.0049|[1.0049, 1.5000]|2.010

SELECT wide FROM t WHERE id = 1 UNION SELECT rate FROM t WHERE id = 1
-- 1.0000; 1.0049

SELECT id, wide AS x FROM t WHERE id = 1 UNION ALL BY NAME SELECT rate AS x FROM t WHERE id = 1
-- 1|1.0000; NULL|1.0049

SELECT count(*) FROM (SELECT wide FROM t INTERSECT SELECT rate FROM t)
-- 0

SELECT coalesce(x, wide) FROM (VALUES (1::DECIMAL(38, 2)), (1.005)) v(x), t WHERE id = 1
-- 1.000; 1.005

SELECT wide IN (SELECT rate FROM t), rate IN (SELECT wide FROM t), wide = rate, wide IN (rate, 7), list_contains([wide], rate), list_append([wide], rate), coalesce({'x': rate}, {'x': wide}), lag(wide, 1, rate) OVER (), lag(amount, 1, 1.000) OVER () FROM t WHERE id = 1
-- false|false|false|false|false|[1.0000, 1.0049]|{'x': 1.0049}|1.0049|1.00

SELECT lag(amount, 1, rate) OVER () FROM t
-- error: Cast that value to DECIMAL(38, 4)

SELECT (wide, id) = (rate, id) FROM t
-- error: Cast that value to DECIMAL(38, 4)

SELECT wide BETWEEN rate AND 2, MAP {1: wide, 2: rate} FROM t WHERE id = 1
-- false|{1=1.0000, 2=1.0049}

SELECT x FROM (SELECT wide AS x FROM t) a FULL JOIN (SELECT rate AS x FROM t) b USING (x)
-- 1.0000; 1.0000; 1.0000; 1.0000; 1.0049; 1.0049; 1.0049; 1.0049

SELECT coalesce(wide * 100000000000000000000000000000000000, rate) FROM t
-- error: DECIMAL(38,4)

SELECT rate::DECIMAL(38, 2), coalesce(round(rate, 2), wide), coalesce(rate, amount), coalesce(wide, 0), [rate]::DECIMAL(9, 1)[] FROM t WHERE id = 1
-- same: 1.00|1.00|1.0049|1.00|[1.0]

SELECT floor(COLUMNS('amount|ratio') / 0.05) FROM t WHERE id = 2
-- 82.0|81.0

SELECT q.floor() FROM (SELECT amount / 0.05 AS q FROM t WHERE id = 2)
-- 82.0

SELECT trunc(COLUMNS(*)) FROM (SELECT amount / 0.05 AS a, -amount / 0.05 AS b FROM t WHERE id = 2)
-- 82.0|-82.0

SELECT coalesce(rate::DECIMAL(9, 3), rate::DECIMAL(38, 2)), coalesce(rate, wide)::DECIMAL(38, 3) FROM t WHERE id = 1
-- 1.005|1.005

SELECT days * '0.15', days * '-0.5' * '0.125', label = '0.15', round(days * '0.15' / 2, 2) FROM t WHERE id = 2
-- 1.05|-0.4375|false|0.53

SELECT id FROM t WHERE amount >= '4.104' OR days IN ('2.6', 8) OR days BETWEEN '3.4' AND '6.6' OR id = 4
-- 4

SELECT coalesce(amount, '1.55e-1'), '1.55e-1'::DECIMAL(9, 2) FROM t WHERE id = 4
-- 0.155|0.16

SELECT list_transform([days], lambda x: x * '0.15') FROM t WHERE id = 2
-- [1.05]

SELECT days * '0.15', sum(id * '0.15') FROM t WHERE id = 2 GROUP BY days * '0.15'
-- 1.05|0.30

SELECT days * '1e-50' FROM t
-- error: parameter '1e-50' to the scale 0

SELECT days * '2.0', amount = '4.100', '0.155'::DECIMAL(9, 2), INTEGER '2.6', label = '0.155', ratio > '0.155' FROM t WHERE id = 2
-- same: 14|true|0.16|3|false|true

SELECT amount + '0.1' = 4.2, round(amount - '0.005', 2), round(days - '1') FROM t WHERE id = 2
-- true|4.1|6

SELECT lag(days, 1, 0.5) OVER (ORDER BY id) FROM t
-- error: Cast that value to DECIMAL(38, 1)

SELECT lag(days, 1, amount) OVER (ORDER BY id) FROM t
-- error: Cast that value to DECIMAL(38, 2)

SELECT lead(sum(days), 1, sum(amount)) OVER () FROM t
-- error: Cast that value to DECIMAL(38, 2)

SELECT amount::INTEGER AS rounded, lag(days, 1, rounded) OVER () FROM t WHERE id = 2
-- same: 4|4

SELECT lag(days, 1, 0.0) OVER (), lag(days, 1, amount::INTEGER) OVER () FROM t WHERE id = 2
-- same: 0|4

WITH RECURSIVE r(n, balance) AS (SELECT 1, 0 UNION ALL SELECT n + 1, balance + amount FROM r JOIN t ON id = n) FROM r
-- error: Cast that value to DECIMAL(38, 2)

WITH RECURSIVE r(n, balance) AS (SELECT 1, 0 UNION ALL SELECT n + 1, (balance + 1.5)::INTEGER FROM r WHERE n < 2) FROM r
-- same: 1|0; 2|2

SELECT floor(amount / 0.05) AS amount FROM t GROUP BY amount HAVING amount > 2
-- 82.0

SELECT floor(x / 0.05) AS x FROM unnest([1.50, 4.10]) u(x) GROUP BY u.x HAVING x > 2
-- 82.0

WITH c AS (SELECT amount / 0.05 AS q FROM t) SELECT r FROM c c(r) WHERE EXISTS (FROM c WHERE q > r)
-- 30.0; -81.99999999999999

SELECT median(x), round(median(x), 2), median(x)::DECIMAL(9, 3), median(x) > 1, floor(median(x) * 200), round(coalesce(median(x), 0), 2), round(median(x) / 0.5, 2) FROM (VALUES (1.00), (1.01)) v(x)
-- 1.005|1.01|1.005|true|201|1.01|2.01

SELECT quantile_cont(x, 0.3), quantile_cont(x, [0.25, 0.5, 1]), percentile_cont(0.3) WITHIN GROUP (ORDER BY x DESC), quantile_cont(x, -0.3), quantile_cont(x, 0.3 ORDER BY x DESC), quantile_cont(x, 0.5) FILTER (x < 1.02), mad(x), quantile_cont(x, 1) FROM (VALUES (1.00), (1.01), (1.04), (1.09), (NULL)) v(x)
-- 1.009|[1.0075, 1.0250, 1.0900]|1.045|1.045|1.045|1.005|0.0200|1.09

SELECT list_median(l), list_aggregate(l, 'MEDIAN'), list_aggr(l, 'quantile_cont', 0.3), list_mad(l), round(list_aggregate(l, 'avg'), 2), round(list_median([100, 101]) / 100, 2), l.list_median() FROM (SELECT [1.00, NULL, 1.01] AS l)
-- 1.005|1.005|1.003|0.0050|1.01|1.01|1.005

SELECT quantile_cont(x, 0.9) OVER (ORDER BY x), median(x) OVER (ORDER BY x) FROM (VALUES (1.00), (1.01)) v(x)
-- 1.000|1.000; 1.009|1.005

SELECT quantile_cont(amount, 0.9), quantile_cont(amount, [0.9]), median(amount), mad(amount) FROM t WHERE id = 4
-- NULL|NULL|NULL|NULL

SELECT median(COLUMNS('^id|amount')) FROM t WHERE id < 3
-- 1.5|2.800

SELECT quantile_cont(m, 0.5), coalesce(median(m), max(wide)) FROM (SELECT median(coalesce(x, wide)) AS m, max(wide) AS wide FROM t, (VALUES (1, 1.001), (1, 1.002), (2, 1.002)) v(k, x) GROUP BY k)
-- 1.00175|1.00175

SELECT median(x::DECIMAL(18, 3)), median(x::DECIMAL(38, 18)) FROM (VALUES (123456789012346.010), (123456789012346.041)) v(x)
-- 123456789012346.0255|123456789012346.0255000000000000000

SELECT quantile_cont(x, 0.3), quantile_cont(x, [0, 0.7, 1]), quantile_cont(x, -0.3), percentile_cont(0.3) WITHIN GROUP (ORDER BY x DESC), quantile_cont(DISTINCT x, 0.5) FILTER (x < 9), mad(x) FROM unnest([9, NULL, 1, 1, 2.000000000000000001]::DECIMAL(38, 18)[]) v(x)
-- 1.0000000000000000000|[1.0000000000000000000, 2.7000000000000000009, 9.0000000000000000000]|2.7000000000000000009|2.7000000000000000009|1.5000000000000000005|0.50000000000000000050

SELECT list_aggregate(l, 'quantile_cont', 0.25), list_aggregate(l, 'quantile_cont', [0.5]), list_mad(l) FROM (VALUES ([9000000000, NULL, -1]::DECIMAL(18, 8)[]), ([]), ([NULL]), (NULL)) v(l)
-- 2249999999.2500000000|[4499999999.500000000]|4500000000.5000000000; NULL|NULL|NULL; NULL|NULL|NULL; NULL|NULL|NULL

SELECT quantile_cont(amount::DECIMAL(38, 18), 0.9), quantile_cont(amount::DECIMAL(38, 18), [0.9]), mad(amount::DECIMAL(38, 18)) FROM t WHERE id < 0
-- NULL|NULL|NULL

SELECT quantile_cont(if(range < 99899, 0, 1000)::DECIMAL(18, 2), 0.999) FROM range(99999)
-- 2.00000

SELECT round(quantile_cont(x, 0.5) / 3, 2), round(mad(x) / 3, 2), round(quantile_cont(x::DECIMAL(18, 6), 0.5) / 3, 2), (mad(x::DECIMAL(18, 6)) / 3)::DECIMAL(9, 2), round(quantile_cont(x, [0.5])[1] / 3, 2), quantile_cont(x, 0.5) / 3 = 1.005 FROM (VALUES (3.00), (3.03)) v(x)
-- 1.01|0.01|1.01|0.01|1.01|true

SELECT round(avg(q), 2), round(sum(w / 3), 2) FROM (SELECT quantile_cont(x, 0.5) / 3 AS q, quantile_cont(min(x), 0.5) OVER () AS w FROM (VALUES (3.00), (3.03)) v(x))
-- 1.01|1.0

SELECT list_transform(list(x ORDER BY x), lambda item: round(item / 3, 2)) FROM (VALUES (3.015), (6.000)) v(x)
-- [1.01, 2.0]

SELECT quantile_cont(x, 0.3) AS q, mad(x) AS m, q * 2, m * 2 FROM (VALUES (1.00), (1.01)) v(x) HAVING q > 1 AND m > 0
-- 1.003|0.0050|2.006|0.0100

SELECT x, quantile_cont(x, 0.3) OVER () AS q FROM (VALUES (1.00), (1.01)) v(x) QUALIFY x > q
-- 1.01|1.003

SELECT mad(x::DECIMAL(38, 18)) OVER () FROM (VALUES (1.00), (2.01)) v(x)
-- error: too far apart for their scale

SELECT quantile_cont(x::DECIMAL(38, 18), 0.3) OVER () FROM (VALUES (1.00), (2.01)) v(x)
-- error: too far apart for their scale

SELECT quantile_cont(amount, 1 / 3) FROM t
-- error: needs a DECIMAL fraction

PIVOT (SELECT label, amount FROM t) ON label IN ('x') USING median(amount)
-- error: such as a PIVOT

SELECT fill(amount) OVER (ORDER BY id) FROM t
-- error: Cast the argument to DOUBLE

SELECT median(ratio), quantile_cont(id, 0.5), median(label) FROM t
-- same: 1.5|2.5|x

SELECT round(sum(m), 2), round(max(m), 2), sum(round(m, 2)) FROM (SELECT median(x) OVER () AS m FROM (VALUES (1.00), (1.01)) v(x))
-- 2.01|1.01|2.02

SELECT id, row_number() OVER (ORDER BY share - floor(share) DESC, id) FROM (SELECT id, 100 * weight / 6 AS share FROM (VALUES (1, 1), (2, 1), (3, 4)) v(id, weight))
-- 1|1; 2|2; 3|3

SELECT INTERVAL (amount / 0.05) DAY FROM t WHERE id = 2
-- 82 days

SELECT floor(id / 2) AS band, sum(id) AS id FROM t GROUP BY band HAVING band < 2
-- 0.0|1; 1.0|5

SELECT floor(id / 2) AS id, count(*) FROM t GROUP BY 1 HAVING id >= 1
-- 1.0|2; 2.0|1

SELECT floor(id / 10) AS band, count(*) FROM (SELECT id, {'id': id * 10} AS s FROM t) WHERE floor(s.id / 10) > 0 GROUP BY band
-- 0.0|4

SELECT n FROM (SELECT 19 / 100 AS tax, count(*) AS n FROM t GROUP BY ROLLUP (id < 2, tax)) WHERE tax > 0
-- 1; 3

SELECT round(avg(a1)) FROM (VALUES (1, 1, 1), (5, 5, 0)) v(a1, a2, b) WHERE COLUMNS('^a') > 0 AND COLUMNS('^b') = 1
-- 1.0

SELECT count(*) BETWEEN 3000 AND 7000, round(avg(a1)) FROM (SELECT 1 AS a1, 1 AS a2, 1 AS a3 FROM range(10000)) WHERE COLUMNS('^a') > 0 AND random() < 0.5
-- true|1.0

SELECT list_transform([10], lambda fee: (fee + round(COLUMNS('^fee') / 12))::INTEGER) FROM (SELECT 120 AS fee)
-- [20]

WITH p AS (SELECT 1 AS k, id / 4 AS q FROM t WHERE id < 3) SELECT high, low FROM p a(k, high) NATURAL JOIN p b(k, low) WHERE high > low
-- 0.5|0.25

SELECT round(q) FROM (SELECT * REPLACE (0 AS r), n / 4 AS q, 8 / 4 FROM (SELECT 40 AS n, 1 AS r) a, (SELECT 1 AS r) b UNION ALL SELECT 0, 0, 100 / 4, 800 / 4)
-- 10.0; 25.0

SELECT DISTINCT round(avg(n) FILTER (random() < 0.5), 2), round(wavg(n, 1 + (random() * 0)::INTEGER)) FROM (SELECT range % 9 AS k, 100 AS n FROM range(9000)) GROUP BY k
-- 100.0|100.0

SELECT abs(q - round(q)) <= 0.5 FROM (SELECT (SELECT sum(range) FROM range(100000) USING SAMPLE 10% (bernoulli)) / 4 AS q)
-- true

SELECT median(amount) FILTER (random() < 0.5) FROM t
-- error: would evaluate a sample, random() or a similar function twice

SELECT round(u.rowid / 4) FROM t u
-- error: the meaning of its names cannot be verified

SELECT cast_to_type(201 / 200, NULL::DECIMAL(9, 2))
-- 1.01

SELECT round(id / 2) FROM t amount WHERE EXISTS (FROM t u WHERE amount.id = u.id + 3)
-- 2.0

SELECT COLUMNS(p.*)::DECIMAL(4, 2) FROM (SELECT {'a': '1.2345e1', 'b': '1.25'} AS p)
-- 12.35|1.25

SELECT amount / 0.05 AS q, (SELECT floor(q)) FROM t
-- error: alias of an outer query
