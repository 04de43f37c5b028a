-- The engine must refuse each line with SQLSTATE 0A000, and not ignore a clause.
INSERT INTO feeders VALUES (1, 'x')
WITH d AS (DELETE FROM feeders RETURNING *) SELECT * FROM d
CREATE TABLE t (a int)
SELECT * INTO t FROM feeders
SELECT * FROM feeders FOR UPDATE
SELECT * FROM feeders TABLESAMPLE SYSTEM (1)
SELECT * FROM feeders ORDER BY name FETCH FIRST 1 ROW WITH TIES
SELECT * FROM feeders ORDER BY name USING >
SELECT * FROM feeders NATURAL JOIN meters
SELECT * FROM feeders JOIN meters USING (feeder_id) AS j
SELECT name FROM feeders GROUP BY ROLLUP (name)
SELECT name FROM feeders GROUP BY GROUPING SETS ((name), ())
SELECT 1 INTERSECT ALL SELECT 1
SELECT 1 EXCEPT ALL SELECT 1
WITH RECURSIVE a AS (SELECT * FROM feeders), feeders AS (SELECT 1) SELECT * FROM a
WITH RECURSIVE a(n) AS (SELECT 1 UNION SELECT n FROM (SELECT * FROM a) s) SELECT * FROM a
WITH RECURSIVE a(s) AS (SELECT 'a'::varchar(3) UNION SELECT (s || 'b')::varchar FROM a WHERE length(s) < 5) SELECT * FROM a
WITH RECURSIVE a(n) AS (SELECT 1::numeric(3, 1) UNION SELECT (n + 1)::numeric(3, 2) FROM a WHERE n < 5) SELECT * FROM a
WITH RECURSIVE a(n) AS (SELECT coalesce(x, x) FROM (VALUES (1::numeric(3))) v (x) UNION SELECT n + 1 FROM a WHERE n < 5) SELECT * FROM a
WITH RECURSIVE a(n) AS (SELECT ARRAY['a'::varchar(1)] UNION SELECT ARRAY['ab'::varchar] FROM a) SELECT * FROM a
WITH RECURSIVE a(n) AS (SELECT interval '1' DAY UNION SELECT n + n FROM a WHERE n < '9 days') SELECT * FROM a
SELECT * FROM generate_series(1, 2) WITH ORDINALITY
SELECT 1 + generate_series(1, 2)
SELECT count(*), generate_series(1, 2)
SELECT sum(feeder_id) OVER (ORDER BY name GROUPS 1 PRECEDING) FROM feeders
SELECT sum(feeder_id) OVER (ROWS 1 PRECEDING EXCLUDE CURRENT ROW) FROM feeders
SELECT (SELECT max(f.feeder_id)) FROM feeders f
SELECT (WITH a AS (SELECT f.name) SELECT (SELECT name FROM a)) FROM feeders f
SELECT f FROM feeders f
SELECT (1, 2) < ANY (SELECT 1, 2)
SELECT name COLLATE "ucs_basic" FROM feeders
SELECT name COLLATE "C", name COLLATE "default" FROM feeders
SELECT DISTINCT ON (name) name AS a, * FROM feeders ORDER BY a, feeder_id
SELECT mode() WITHIN GROUP (ORDER BY 'a')
SELECT name SIMILAR TO 'a' FROM feeders
SELECT concat(VARIADIC ARRAY['a'])
SELECT make_date(year => 2026, month => 1, day => 1)
SELECT (ARRAY[1, 2])[1:2]
SELECT ARRAY[[1], [2]]
SELECT ARRAY[ARRAY[1], ARRAY[2]]::text[]
SELECT ARRAY[[1, 2], [3, 4]]::varchar[]
SELECT 1::real + 1::real
SELECT sum(volts::real) FROM readings
SELECT 'a'::char(2)
SELECT '1'::json
SELECT B'1'
SELECT 'NaN'::numeric
SELECT now()::timestamp(0)
SELECT interval '1 2' DAY TO HOUR
SELECT current_time
SELECT 2.0 ^ 2
SELECT substring('abc' FROM 'b')
SELECT to_char(1.5, '9.9')
SELECT to_char(now(), 'DDth')
SELECT to_timestamp('01.02.2026', 'DD.MM.YYYY')
SELECT now() AT TIME ZONE 'CET'
SELECT date_trunc('century', now())
SELECT 'a b' ~ '\ba'
SELECT random()
SELECT set_config('TimeZone', 'Asia/Dubai', false)
SELECT date 'Jan 8 2027'
SELECT 'now'::timestamptz
SELECT interval 'P1D'
SELECT to_char(now(), 'IDDD')
SELECT date_trunc('century', installed) FROM meters WHERE meter_id = 0
SELECT CASE WHEN meter_id > 1000 THEN serial ~ '\ya' END FROM meters
EXPLAIN ANALYZE SELECT 1
BEGIN ISOLATION LEVEL REPEATABLE READ
SET TRANSACTION ISOLATION LEVEL SERIALIZABLE
SET default_transaction_isolation = 'serializable'
SET DateStyle = 'German'
SET extra_float_digits = 0
SET search_path = other
SET enable_seqscan = off
-- The parser builds a tree with another meaning for these.
(SELECT * FROM feeders ORDER BY name) LIMIT 1
SELECT * FROM (((SELECT * FROM feeders LIMIT 1)) LIMIT 2) s
WITH a AS (SELECT 1) (SELECT * FROM feeders ORDER BY 1 LIMIT 1) ORDER BY 2
SELECT * FROM (WITH a AS (SELECT 1) (WITH a AS (SELECT 2) SELECT * FROM a)) s
SELECT substring('abcdef' FOR 2 FROM 3)
SELECT 1::float(10)
SELECT N'a'
(SELECT * FROM feeders ORDER BY name LIMIT 1) FOR READ ONLY
SELECT * FROM feeders.public.meters
SELECT percentile_disc(0.5 ORDER BY 1) WITHIN GROUP (ORDER BY name) FROM feeders
SELECT U&"a\000db"
SELECT 1_000
SELECT 1_000.5
SELECT 0x10
SELECT 1 FROM meters WINDOW w AS (ORDER BY count(*))
SELECT coalesce(1.5, 2::real)
SELECT 1::real UNION SELECT 2
SELECT 1 AS aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaa
SELECT 1 AS "aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaa"
SELECT 1 AS aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaä
