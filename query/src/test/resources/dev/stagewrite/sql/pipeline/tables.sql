-- In Europe/Berlin, the two values of z are in the two occurrences of a repeated hour.
CREATE TABLE t AS
SELECT id, term, z::TIMESTAMPTZ AS z, TIMESTAMPTZ '2027-03-01' AS march, DATE '2027-01-04' + id AS d,
  '1.2345e1' AS price, (id + 0.25)::VARCHAR AS fee, {'a': id // 9, 'b': -id, 'd': DATE '2020-01-01'} AS s,
  '{"0": 7, "a\"b": 8, "k": {"x": null}}'::JSON AS j, 'k' AS key, 'UTC+05:30' AS zone,
  '2026-12-31 23:59:59.999999999'::TIMESTAMP_NS AS year_end
FROM (VALUES (1, INTERVAL 1 MONTH, '2026-10-25 00:30:00Z'), (2, INTERVAL 30 DAY, '2026-10-25 01:30:00Z')) v(id, term, z);

CREATE TABLE e AS
SELECT '2026-12-31 23:59:59.999999999'::TIMESTAMP_NS AS n, '2026-12-31 22:59:59.999999999Z'::TIMESTAMPTZ_NS AS nz;
