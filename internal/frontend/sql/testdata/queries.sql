-- Each line must have PostgreSQL's outcome: its rows, names and types, or its SQLSTATE.
-- A utility's questions
SELECT * FROM readings WHERE meter_id = 42 AND time >= '2026-10-25' AND time < '2026-10-26'
SELECT date_trunc('day', time), sum(kwh) FROM readings WHERE meter_id = 42 AND time >= '2026-10-01' GROUP BY 1
SELECT * FROM readings WHERE meter_id = 42 ORDER BY time DESC LIMIT 1
SELECT time, sum(kwh) FROM readings JOIN meters USING (meter_id) WHERE feeder_id = 7 AND time >= '2026-10-25' AND time < '2026-10-26' GROUP BY 1 ORDER BY 1
SELECT meter_id, sum(kwh) FROM readings WHERE time >= '2026-10-01' GROUP BY 1
SELECT meter_id, sum(kwh), count(*) FILTER (WHERE quality = 'E'), sum(kwh) FILTER (WHERE extract(hour FROM time AT TIME ZONE 'Europe/Berlin') BETWEEN 7 AND 19) FROM readings WHERE time >= '2026-03-01' GROUP BY 1
SELECT meter_id, min(volts) FROM readings WHERE time >= '2026-10-25' AND time < '2026-10-26' GROUP BY 1 ORDER BY 2, 1 LIMIT 5
SELECT m.meter_id, 96 - count(r.time) FROM meters m LEFT JOIN readings r ON r.meter_id = m.meter_id AND r.time >= '2026-10-25' AND r.time < '2026-10-26' GROUP BY 1 HAVING count(r.time) < 96
SELECT DISTINCT meter_id FROM events WHERE kind = 'outage' AND time >= timestamptz '2026-10-25' - interval '1 hour'
SELECT * FROM meters WHERE serial = 'S-294'
SELECT time, sum(kwh) FROM readings WHERE time >= '2026-10-25' AND time < '2026-10-26' GROUP BY 1 ORDER BY 1
SELECT feeder_id, date_trunc('hour', time), sum(kwh), avg(volts) FROM readings JOIN meters USING (meter_id) GROUP BY 1, 2
SELECT meter_id, time, kwh - lag(kwh) OVER w, time - lag(time) OVER w FROM readings WINDOW w AS (PARTITION BY meter_id ORDER BY time)
SELECT d::date, count(r.time) FROM generate_series(timestamptz '2026-10-23', '2026-10-27', '1 day') d LEFT JOIN readings r ON date_trunc('day', r.time) = d GROUP BY 1 ORDER BY 1
SELECT count(*) FROM readings WHERE time::time BETWEEN '07:00' AND '19:00'
SELECT count(*) FROM readings WHERE time > now() - interval '100 years' AND time::date < current_date + 36500
SELECT meter_id, sum(kwh * CASE WHEN extract(hour FROM time) BETWEEN 7 AND 19 THEN rate ELSE 0.20 END) FROM readings JOIN meters USING (meter_id) GROUP BY 1
-- Grafana and Superset
SELECT floor(extract(epoch from time)/900)*900 AS "time", avg(kwh) AS kwh FROM readings WHERE time BETWEEN '2026-10-25T00:00:00.123Z' AND '2026-10-26T00:00:00Z' GROUP BY 1 ORDER BY 1
SELECT DATE_TRUNC('hour', time) + INTERVAL '15 minutes' * FLOOR(EXTRACT(MINUTE FROM time) / 15) AS time, sum(kwh) AS "SUM(kwh)" FROM (SELECT * FROM public.readings JOIN meters USING (meter_id)) AS virtual_table WHERE time >= TO_TIMESTAMP('2026-10-25 00:00:00.000000', 'YYYY-MM-DD HH24:MI:SS.US') AND time < TO_DATE('2026-10-26', 'YYYY-MM-DD') AND feeder_id IN (7) GROUP BY DATE_TRUNC('hour', time) + INTERVAL '15 minutes' * FLOOR(EXTRACT(MINUTE FROM time) / 15) ORDER BY "SUM(kwh)" DESC, 1 LIMIT 10000
SELECT current_setting('server_version_num')::int/10000 >= 15, current_setting('TimeZone')
-- Parameters
SELECT * FROM readings WHERE meter_id = $1 AND time >= $2 ORDER BY time LIMIT $3 -- parameters: 42|2026-10-25 02:30|3
SELECT $1, $2::int + $3, $4 || 'x' -- parameters: a|1|2|b
SELECT count(*) FROM readings WHERE meter_id = ANY ($1) AND quality IN ($2, $3) AND kwh BETWEEN $4 AND $5 -- parameters: {1, 42,NULL}|A|E|0.5|20
SELECT count(*) FROM readings WHERE ($1::bigint IS NULL OR meter_id = $1) AND time AT TIME ZONE $2 > $3 -- parameters: 3|Asia/Tokyo|2026-10-25
SELECT date_trunc($1, time), count(*) FROM readings GROUP BY 1 -- parameters: day
SELECT * FROM meters WHERE meter_id = $1 -- parameters: x
-- Names
SELECT 1, 'a', NULL, true, 1.0, 1::text, 'a'::varchar(3), (SELECT 1), (SELECT 1 AS b), EXISTS (SELECT), ARRAY[1], CASE WHEN true THEN 1 END, CASE WHEN true THEN 1 ELSE abs(2) END, interval '1 day', 1::double precision, nullif(1, 2), (1)
SELECT m.meter_id::text, (m.serial), trim(serial), public.meters.rate, "Q".x, (ARRAY[1,2])[2], serial COLLATE "C" FROM meters m, meters, (SELECT 1 AS x) "Q" LIMIT 0
SELECT Time, R.KWH AS Value, 1 AS Order, 2 "Two", 3 AS end FROM Readings AS R WHERE METER_ID = 1
SELECT a, b FROM (VALUES (1, 'x'), (2.5, NULL)) AS v (a, b) ORDER BY a DESC
SELECT FROM feeders
TABLE feeders
VALUES (2), (1) ORDER BY 1 LIMIT 1
SELECT * FROM meters JOIN feeders USING (feeder_id)
SELECT * FROM meters FULL JOIN feeders USING (feeder_id)
SELECT * FROM meters RIGHT JOIN feeders USING (feeder_id) WHERE feeder_id > 2
SELECT j.name FROM (meters CROSS JOIN feeders) j
SELECT meter_id AS feeder_id FROM meters ORDER BY feeder_id DESC
SELECT feeder_id % 2 AS feeder_id, count(*) FROM meters GROUP BY feeder_id
SELECT feeder_id % 2 AS parity, count(*) FROM meters GROUP BY parity
SELECT meter_id FROM meters, readings
SELECT absent FROM meters
SELECT x.serial FROM meters
SELECT * FROM absent
SELECT * FROM meters, meters
SELECT *
SELECT 1 +
-- Aggregates, windows and subqueries
SELECT count(*), sum(kwh), min(time), avg(volts), string_agg(quality, ','), array_agg(kwh) FROM readings WHERE meter_id = 12
SELECT 1 FROM meters HAVING count(*) > 100
SELECT count(*) FROM meters HAVING false
SELECT count(NULL), count(1), count('a'), max('a'), sum(1), sum(1::bigint), avg(1), avg(2::smallint)
SELECT serial, count(*) FROM meters
SELECT count(*) FROM meters WHERE count(*) > 1
SELECT sum(count(*)) FROM meters
SELECT count(*) FROM meters GROUP BY 1
SELECT rank() OVER () FROM meters GROUP BY 1
SELECT 1 FROM meters WHERE rank() OVER () = 1
SELECT sum(rank() OVER ()) FROM meters
SELECT rank() FROM meters
SELECT DISTINCT feeder_id FROM meters ORDER BY serial
SELECT DISTINCT ON (feeder_id) * FROM meters ORDER BY serial
SELECT * FROM meters ORDER BY 7
SELECT * FROM meters LIMIT -1
SELECT * FROM meters OFFSET -1
SELECT * FROM meters ORDER BY 1 LIMIT ALL OFFSET NULL
SELECT * FROM meters ORDER BY 1 OFFSET 1 ROW FETCH FIRST 2 ROWS ONLY
SELECT * FROM meters ORDER BY 1 LIMIT 1.5
SELECT * FROM meters ORDER BY 1 LIMIT (SELECT 2)
SELECT (SELECT meter_id FROM meters)
SELECT (SELECT 1, 2)
SELECT 3 NOT IN (SELECT feeder_id FROM meters UNION SELECT NULL), NULL IN (SELECT 1 WHERE false), 7 > ALL (SELECT feeder_id FROM feeders), ARRAY(SELECT name FROM feeders ORDER BY feeder_id)
SELECT feeder_id, (SELECT name FROM feeders f WHERE f.feeder_id = m.feeder_id) FROM meters m GROUP BY 1
SELECT feeder_id, (SELECT m.serial) FROM meters m GROUP BY 1
SELECT meter_id, (SELECT (SELECT m.rate + f.feeder_id) FROM feeders f WHERE f.feeder_id = m.feeder_id) FROM meters m
SELECT meter_id, g FROM meters, generate_series(1, feeder_id, 4) g
SELECT * FROM unnest(ARRAY['a', NULL]) u, generate_series(1.5, 0, -0.5) AS s (x)
WITH days AS (SELECT generate_series(date '2026-10-24', '2026-10-26', '1 day') AS day) SELECT * FROM days
SELECT NULL UNION ALL SELECT 1 UNION ALL SELECT 2.5 ORDER BY 1 NULLS FIRST
(SELECT meter_id FROM meters ORDER BY 1 DESC LIMIT 2) UNION (SELECT feeder_id FROM feeders ORDER BY 1 LIMIT 1) ORDER BY meter_id
SELECT 1 UNION SELECT 'a'::text
WITH meters AS (SELECT * FROM meters WHERE feeder_id = 7), b (x) AS (SELECT count(*) FROM meters) SELECT * FROM b, meters
WITH a AS (SELECT absent) SELECT 1
WITH a AS MATERIALIZED (SELECT 1 AS x) SELECT * FROM (WITH a AS (SELECT x + 1 AS x FROM a) SELECT * FROM a) s
SELECT meter_id, sum(meter_id) OVER (w ROWS 1 PRECEDING), count(*) OVER (w) FROM meters WINDOW w AS (ORDER BY meter_id)
SELECT percentile_cont(2) WITHIN GROUP (ORDER BY kwh) FROM readings
SELECT percentile_cont(0.3) WITHIN GROUP (ORDER BY time - '2026-01-01'), round(stddev(volts)::numeric, 6), round(var_pop(volts)::numeric, 6) FROM readings
SELECT var_pop(x), stddev(x), stddev(x::text::float8 * 0) FROM (VALUES ('Infinity'::float8)) v (x)
SELECT meter_id, stddev(kwh), variance(pulses), stddev_pop(kwh) FROM readings GROUP BY 1
SELECT ntile(0) OVER () FROM meters
SELECT sum(rate) OVER (ROWS -1 PRECEDING) FROM meters
-- Literals, casts and errors
SELECT -2147483648, - 2147483649, -(-2147483648), 9223372036854775808, -9223372036854775808, 1e3, 1.e-3, .5, -0.0, 007, - 2 ^ 2, 2 - -1
SELECT 'it''s', E'a\n\x41\101\u00e4\\', $$a'b$$, U&'\0041', 'a\b' /* a /* nested */ comment */
SELECT 1 = 1 IS TRUE, NOT 1 > 2 AND true OR false, 1 + 2 * 3 % 4, 1 != 2, 'a' || 1 + 2, 5 & 4, 1 BETWEEN 0 AND 2 AND false, 1 NOTNULL
SELECT ' 12 '::int, '+1.50'::numeric, ' 1e5'::float8, 'Yes'::boolean, '\x00ff'::bytea, 'ab'::bytea, 'abcd'::varchar(2), 2.5::int, 3.5::float8::int, 2.5::float8::int, 1.005::numeric(3,2), 12.5::numeric(3)
SELECT 1e15::float8, 1e14::float8, 0.0001::float8, 0.00001::float8, 1::float8/3, (1::float8/3)::numeric, 1e23::float8::numeric, 5e-324::float8, pi(), 1.5::float8 ^ -3
SELECT 1e23::float8, g * 1e21::float8, -g * 1000000007e8::float8, 18014398509481984::float8 + 4 * g FROM generate_series(1, 300) g
SELECT '{a,"b c",NULL,"NULL","",  d e }'::text[], ARRAY['x"y', 'a\b', '{'], ARRAY[1, 2.5], '{}'::int[], ARRAY[true], ARRAY[date '2026-01-01'::timestamptz], cardinality(ARRAY[1]), (ARRAY[1])[5]
SELECT token, length(token), token > '\x03' FROM meters WHERE token <> '\x0100ff'
SELECT timestamptz '2026-03-29 02:30', timestamptz '2026-10-25 02:30', timestamptz '2026-1-2T3:04:05.1234567-0530', timestamptz '2026-06-01 12:00 America/New_York', timestamptz '1880-01-01', timestamp '2026-01-01 24:00+05', date '2026-01-01 23:00-08', time '7:05', timestamptz '2026-10-25 +02'
SELECT interval '1 mon 1 d', interval '@ 2 hours ago', interval '900.000s', interval '15min', interval '1 day 02:03', interval '-1 day +1 hour', interval '36 hours', interval '0', interval '1.5 years', interval '1 day 5', interval '-2' day, interval '1 day' = interval '24 hours'
SELECT date '2026-01-31' + interval '1 month', timestamptz '2026-03-28 02:30' + interval '1 day', timestamptz '2026-10-24 12:00' + interval '24 hours', date_trunc('month', date '2026-02-02'), extract(epoch FROM date '2026-01-01'), extract(hour FROM time '07:05'), make_date(2026, 2, 28)
SELECT to_char(timestamp '2026-05-03 15:04:05.678901', 'Month Mon Day DDD HH12 AM US YY IYYY ID'), 'a_c' LIKE 'a#_c' ESCAPE '#', 'a\c' LIKE 'a\c' ESCAPE '', position('b' IN 'abc'), trim(LEADING 'x' FROM 'xxa'), repeat('ab', 2), starts_with('ab', 'a')
SELECT 1 / 0
SELECT 1 / 0 FROM meters WHERE meter_id = 0
SELECT rate / 0 FROM meters WHERE meter_id < 50
SELECT CASE WHEN pulses <> 0 THEN 100 / pulses END FROM readings WHERE meter_id = 1
SELECT rate / 0 + abs(NULL::int) FROM meters
SELECT 1 / 0 + NULL FROM meters
SELECT 2147483647 + 1
SELECT sum(9223372036854775807), avg(9223372036854775807) FROM meters
SELECT 1000::numeric(3)
SELECT 'x'::int
SELECT '99999999999'::int
SELECT '1e999'::float8
SELECT date '2026-02-30'
SELECT timestamptz 'nonsense'
SELECT interval '1 hour 1 hour'
SELECT now() AT TIME ZONE 'Europe/Nowhere'
SELECT date_bin('1 month', time, '2026-01-01') FROM readings
SELECT date_bin('0', time, '2026-01-01') FROM readings
SELECT extract(hour FROM date '2026-01-01')
SELECT 1 FROM meters WHERE meter_id
SELECT CASE WHEN true THEN 1 ELSE true END
SELECT serial + 1 FROM meters
SELECT round(volts, 1) FROM readings
SELECT '1' + '2'
SELECT date '2026-01-01' + '1'
SELECT 'a' LIKE '\'
SELECT 'a' ~ '('
SELECT sqrt(-1.0)
-- Overloads and common types
SELECT ARRAY[9007199254740993, 1::float8]::int8[], ARRAY[]::int[], E'\\xe4\177', (SELECT * FROM (SELECT 1) s) AS x
SELECT * FROM (SELECT 1.00::text::numeric AS a, 1 AS b) x JOIN (SELECT 1.0 AS a, 1.0 AS b) y USING (a, b)
SELECT timestamptz '2026-01-01 01:00+1', timestamptz '2026-01-01 01:00-130', 'today'::date = current_date
SELECT 'a' LIKE 'a' = true, 1 + 1 IN (2), 'a' || 'b' LIKE 'ab', 2 ^ 3 ^ 2, - 2 * 3, 1 | 2 & 3, 2 & 3 + 1
SELECT '2026-01-01'::timestamp AT TIME ZONE 'Europe/Berlin' AT TIME ZONE 'UTC', '2026-01-01 00:00' AT TIME ZONE 'Asia/Tokyo', date '2026-01-01' AT TIME ZONE 'Asia/Tokyo'
SELECT date_bin('1 day', '2026-01-01 05:00', '2026-01-01'), date_bin('1 day', date '2026-01-05', timestamp '2026-01-01'), date_bin('1 day', date '2026-01-05', date '2026-01-01')
SELECT date '2026-01-05' - '2026-01-01', date '2026-01-05' - timestamp '2026-01-01', timestamptz '2026-01-05' - date '2026-01-01', date '2026-01-05' - 1::int2
SELECT coalesce(date '2026-01-01', now()) = '2026-01-01', coalesce(date '2026-01-01', timestamp '2026-01-02'), greatest(1, 2.5, 3::float8), greatest('a', 'b'), least(NULL, NULL)
SELECT nullif(1, 2.5), nullif(1::int8, 2), nullif(1::int2, 2::int8), nullif('a'::varchar, 'b'), nullif('1', 2), nullif(date '2026-01-01', now()), nullif(1.5, 2::float8), nullif('a'::name, 'b'::text), nullif('a'::text, 'b'::name), nullif(NULL, NULL)
SELECT 1::int2 + 1::int2, 1::int2 * 1, 1::int2 % 2::int8, 1::int2 & 1, mod(5, 2::int8), mod(5.5, 2), abs('1'), round('1.5'), round(1), round(1, 1), trunc(1), ceil(1::int8), sign(1), sqrt(4), power(2, 3), div(7, 2)
SELECT 'a' LIKE ANY (ARRAY['a%', 'b']), 'a' NOT LIKE ALL ('{b,NULL}'), 1 = ANY (NULL), 1 <> ALL ('{}'), NULL::int = ANY ('{}')
SELECT 'a' IN ('a', 'b'), '1' IN (1, 2), NULL IN (1, 2), 1 IN (NULL, NULL), 1 IN ('1', 2), 1 IN (1::float8, 2.5), 'a'::varchar IN ('a', 'b'), 'a'::name IN ('a'::text, 'b')
SELECT string_agg(name, NULL ORDER BY feeder_id), string_agg(DISTINCT name, ','), count(ALL name), sum(feeder_id ORDER BY name), array_agg(DISTINCT name ORDER BY name DESC) FROM feeders
SELECT lag(name, 1, 'x') OVER (ORDER BY feeder_id), lag(feeder_id, 1, 0.5) OVER (ORDER BY feeder_id), lag(feeder_id, NULL) OVER (ORDER BY feeder_id), nth_value(name, NULL) OVER (), ntile(NULL) OVER () FROM feeders
SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY name DESC), percentile_cont(NULL) WITHIN GROUP (ORDER BY feeder_id), mode() WITHIN GROUP (ORDER BY feeder_id DESC), percentile_cont(0.5) WITHIN GROUP (ORDER BY feeder_id) FILTER (WHERE false) FROM feeders
SELECT DISTINCT NULL UNION SELECT 1
SELECT NULL UNION ALL SELECT NULL UNION ALL SELECT 1
SELECT CASE 'a' WHEN 'a' THEN NULL END, CASE WHEN NULL THEN 1 ELSE 2.0 END, CASE 1 WHEN 1.0 THEN 'a'::varchar ELSE 'b'::text END, CASE WHEN true THEN 'a'::text ELSE 'b'::varchar END
SELECT interval '1 MINUTE 2 Seconds', interval '1.5 months', interval '0.1 days', interval '1:2', interval '100:00:00', interval '-0:0:1', interval '+1 day -1:00', interval '1 week 1 day', interval '1.0000005 s', interval '2.5 ms', interval '1.5 us'
SELECT m.serial, l.* FROM meters m JOIN LATERAL (SELECT time FROM readings r WHERE r.meter_id = m.meter_id ORDER BY time DESC LIMIT 1) l ON m.feeder_id = 7
SELECT date_part('epoch', g * interval '1 year -2 mons 3 days -04:05:06.7' / 7) FROM generate_series(1, 50) g
-- Sets in a select list, and arrays
SELECT feeder_id, generate_series(1, feeder_id, 3), unnest(ARRAY[name, NULL]), generate_subscripts(ARRAY[7, 8, 9], 1) FROM feeders
SELECT * FROM (SELECT feeder_id, generate_series(2, feeder_id) AS g FROM feeders) s WHERE g > 3 AND feeder_id < 7 ORDER BY g DESC, 1 LIMIT 4
SELECT count(*) FROM (SELECT unnest(ARRAY[1, 2]), generate_series(1, NULL::int) FROM feeders) s
SELECT DISTINCT unnest(string_to_array(serial, '-')) FROM meters
SELECT generate_series(1, 1000000000), generate_series(1, 2) LIMIT 3
SELECT s, array_lower(s, 1), array_upper(s, 1), array_length(s, 1), array_length(s, 2), array_to_string(s || ARRAY[NULL, 'z'], '+'), s || NULL::text[] FROM (VALUES ('a,,ä', ','), ('', ','), ('ab', ''), ('aä', NULL), (NULL, ',')) v (t, d), string_to_array(t, d) s
SELECT s[2], v.s[1] FROM (VALUES (ARRAY[1, 2])) v (s)
-- A subquery's column is opaque to the checks of the outer query
SELECT x FROM (SELECT meter_id + 1 AS x, meter_id FROM meters) s GROUP BY meter_id
SELECT x, count(*) FROM (SELECT 5 AS x FROM meters) s
WITH s AS (SELECT meter_id AS x, meter_id AS y FROM meters) SELECT x FROM s GROUP BY y
SELECT meter_id + 1 FROM (SELECT meter_id + 1 AS x, meter_id FROM meters) s GROUP BY x
SELECT DISTINCT x FROM (SELECT meter_id AS x, meter_id AS y FROM meters) s ORDER BY y
SELECT DISTINCT ON (x) x FROM (SELECT meter_id AS x, meter_id AS y FROM meters) s ORDER BY y
SELECT array_agg(DISTINCT x ORDER BY y) FROM (SELECT meter_id AS x, meter_id AS y FROM meters) s
SELECT x + 1, s.one, (SELECT name FROM feeders WHERE feeder_id = s.x), rank() OVER (ORDER BY x) FROM (SELECT feeder_id + 0 AS x, 1 AS one FROM meters) s GROUP BY s.x, one HAVING x > 0 ORDER BY x
SELECT s.meter_id, s.x, count(*) FROM (SELECT meter_id, rate > 1 AS x FROM meters) s FULL JOIN (SELECT meter_id, 1 AS y FROM events) e USING (meter_id) GROUP BY 1, x, y
SELECT m.meter_id, (SELECT count(*) + m.x FROM (SELECT m.x AS y FROM feeders) f GROUP BY y) FROM (SELECT meter_id, feeder_id * 2 AS x FROM meters) m
SELECT * FROM (SELECT 1)
-- Idioms of analysts
SELECT DISTINCT ON (quality) quality, time, meter_id FROM (SELECT * FROM readings ORDER BY quality, time DESC, meter_id) s
SELECT m.meter_id, (SELECT count(*) FROM readings r WHERE r.meter_id IN (m.meter_id, m.meter_id + 1, m.meter_id + 3, m.meter_id + 4)) FROM meters m
SELECT g::date, m.meter_id, count(r.time), count(*) FROM generate_series(date '2026-10-24', date '2026-10-26', '1 day') g CROSS JOIN meters m LEFT JOIN readings r ON r.time::date = g::date AND r.meter_id = m.meter_id GROUP BY 1, 2 ORDER BY 1, 2
SELECT r.meter_id, f.feeder_id, sum(kwh), count(*), count(m.rate) FROM readings r FULL JOIN meters m USING (meter_id) FULL JOIN feeders f USING (feeder_id) GROUP BY 1, 2 ORDER BY 1, 2
SELECT count(*), sum(kwh) FROM readings r JOIN meters m USING (meter_id) JOIN (VALUES (1), (2), (4), (5), (2)) v(id) ON v.id = r.meter_id
SELECT t.band, sum(kwh * t.price) FROM readings r JOIN (VALUES ('night', 0, 6, 0.1), ('day', 6, 24, 0.25)) t(band, a, b, price) ON extract(hour FROM time) >= a AND extract(hour FROM time) < b GROUP BY 1
-- PostgreSQL rejects these, although they have an evident meaning.
SELECT rate IS NOT NULL FROM meters GROUP BY rate IS NULL
SELECT NOT (rate IS NULL) FROM meters GROUP BY rate IS NOT NULL
SELECT meter_id NOT IN (1, 2) FROM meters GROUP BY meter_id IN (1, 2)
SELECT meter_id NOT BETWEEN 1 AND 2 FROM meters GROUP BY meter_id BETWEEN 1 AND 2
SELECT is_valid IS TRUE FROM readings GROUP BY coalesce(is_valid, false)
SELECT is_valid IS FALSE FROM readings GROUP BY NOT is_valid
SELECT is_valid IS UNKNOWN FROM readings GROUP BY is_valid IS NULL
SELECT rate IS DISTINCT FROM 1 FROM meters GROUP BY rate = 1, rate IS NULL
SELECT meter_id <> ALL ('{1}') FROM meters GROUP BY meter_id = ANY ('{1}')
SELECT CASE meter_id WHEN 1 THEN 2 END FROM meters GROUP BY meter_id = 1
SELECT DISTINCT nullif(meter_id, 1) FROM meters ORDER BY CASE WHEN meter_id = 1 THEN NULL ELSE meter_id END
SELECT serial COLLATE "C" FROM meters GROUP BY serial COLLATE "POSIX"
SELECT serial FROM meters GROUP BY serial COLLATE "C"
SELECT meter_id > 1 FROM meters GROUP BY meter_id > 1::bigint
SELECT DISTINCT meter_id + 1 FROM meters ORDER BY meter_id + 1::bigint
SELECT * FROM meters m FULL JOIN feeders f ON m.feeder_id < f.feeder_id
SELECT count(*) FROM meters m FULL JOIN feeders f ON m.feeder_id IS NOT DISTINCT FROM f.feeder_id
SELECT count(*) FROM meters m FULL JOIN feeders f ON m.feeder_id = f.feeder_id OR m.meter_id = 1
SELECT sum(rate) OVER (w) FROM meters WINDOW w AS (ORDER BY meter_id ROWS 1 PRECEDING)
SELECT sum(rate) OVER v FROM meters WINDOW w AS (ORDER BY meter_id ROWS 1 PRECEDING), v AS (w)
SELECT public.m.meter_id FROM meters m
SELECT pg_catalog.meters.meter_id FROM meters
SELECT $2::int -- parameters: a|1
SELECT $1 IS NULL -- parameters: a
SELECT concat($1, 'a') -- parameters: a
SELECT count($1) -- parameters: a
-- It accepts these.
SELECT rate IS NOT NULL, meter_id NOT IN ($1, $2), count(*) FROM meters GROUP BY rate IS NOT NULL, meter_id NOT IN ($1, $2) ORDER BY rate IS NOT NULL, 2 -- parameters: 1|2
SELECT count(*) FROM meters m FULL JOIN feeders f ON m.feeder_id = f.feeder_id AND m.meter_id < 4 FULL JOIN events ON true
SELECT sum(rate) OVER (w ORDER BY serial, meter_id), sum(rate) OVER v FROM meters WINDOW w AS (PARTITION BY feeder_id), v AS (w)
SELECT public.meters.*, public.meters.serial FROM meters
SELECT m.*, sum(r.kwh), count(*) FROM meters m LEFT JOIN readings r ON r.meter_id = m.meter_id GROUP BY m.meter_id, serial HAVING rate IS NOT NULL ORDER BY serial
SELECT f.name, (SELECT m.rate), count(*) FROM readings LEFT JOIN meters m USING (meter_id) LEFT JOIN feeders f USING (feeder_id) GROUP BY m.meter_id, m.serial, f.feeder_id
SELECT meter_id, time, kwh FROM readings GROUP BY meter_id, time
SELECT kwh FROM readings GROUP BY meter_id
SELECT serial FROM (SELECT * FROM meters) m GROUP BY meter_id
SELECT a.serial FROM meters a, meters b GROUP BY b.meter_id
SELECT meter_id FROM meters EXCEPT SELECT meter_id FROM readings
SELECT quality, is_valid FROM readings WHERE meter_id = 1 INTERSECT SELECT quality, is_valid FROM readings WHERE meter_id = 2 AND pulses < 9 EXCEPT SELECT 'A', true ORDER BY 1, 2
SELECT count(*) FROM (SELECT feeder_id, 1 FROM feeders UNION ALL SELECT NULL, 2 EXCEPT SELECT feeder_id, 1 FROM meters INTERSECT SELECT 7, 1) s WHERE feeder_id IS DISTINCT FROM 2
SELECT * FROM readings WHERE (meter_id, time) > ($1, $2) ORDER BY meter_id, time LIMIT 40 -- parameters: 10|2026-12-31 22:00
SELECT count(*) FROM readings WHERE (meter_id, quality) IN ((1, 'A'), (2, 'E')) OR (pulses, quality) NOT IN ((3, 'A'), (NULL, 'e'))
SELECT (a, b, c) = (1, 1, 1), (a, b, c) <> (1, 1, 1), (a, b, c) < (1, 1, 1), (a, b, c) <= (1, 1, 1), ROW(a, b) >= (c, 1), a, b, c FROM unnest('{0,1,2,NULL}'::int[]) a, unnest('{0,1,2,NULL}'::int[]) b, unnest('{0,1,2,NULL}'::int[]) c
SELECT generate_series('2026-10-22'::date, '2026-10-28', '1 day')::date AS day, unnest(ARRAY[1.5])::int
SELECT d, sum(s) OVER (ORDER BY d RANGE BETWEEN '1 day' PRECEDING AND CURRENT ROW) FROM (SELECT time::date d, sum(kwh) s FROM readings GROUP BY 1) t
SELECT count(*) FILTER (WHERE volts > $1::real), count(*) FILTER (WHERE kwh = $2::real), count(*) FILTER (WHERE kwh::real = '0.1'), max(kwh * $2::real), min(pulses / $2::real), max(kwh::real) FROM readings -- parameters: 230.1|0.1
SELECT kwh::real, (volts * 10 ^ pulses)::real, (pulses * 9999999)::real, kwh::real::text, nullif(kwh::real, 1), coalesce(kwh::real, volts), round(kwh::real) FROM readings WHERE pulses < 35
SELECT to_char(time, 'yyyy-mm-dd hh24:mi:ss FMDay, FMDD.FMMM. FMMonth FMHH12 FMMI FMYY FMDDD FMIW FMDy') FROM readings
SELECT timestamptz 'epoch', timestamp 'epoch', date 'epoch', interval '1 month - 1 day', statement_timestamp() >= now()
SELECT (m * 2::float8 ^ g)::real FROM generate_series(-149, 124) g, unnest('{1,-1,3,5,7}'::int[]) m
SELECT 2::float8 ^ g * 2::float8 ^ h * 2::float8 ^ h FROM generate_series(-340, 340) g, unnest('{-340,0,340}'::int[]) h
-- Recursive and correlated WITH queries.
WITH RECURSIVE a AS (SELECT 1) SELECT * FROM a
WITH RECURSIVE a(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM a) SELECT * FROM a WHERE n > 3 LIMIT 5
WITH RECURSIVE a(n, t) AS (VALUES (1, NULL), (1, NULL), (2, 'x') UNION SELECT n * 3 % 7, t FROM a) SELECT t, count(*), sum(n) FROM a GROUP BY 1
WITH RECURSIVE a(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM a WHERE n < 4), b AS (SELECT n * 2 AS m FROM a) SELECT * FROM a LEFT JOIN b ON n = m
WITH RECURSIVE a(id, depth) AS (SELECT min(meter_id), 0 FROM meters UNION ALL SELECT meter_id, depth + 1 FROM a JOIN meters ON meter_id IN (id + 1, id + 2) WHERE depth < 4) SELECT depth, count(*), sum(kwh) FROM a JOIN readings ON meter_id = id GROUP BY 1
WITH RECURSIVE days(day) AS (SELECT min(time) FROM readings UNION ALL SELECT day + interval '1 day' FROM days LEFT JOIN feeders ON false WHERE day < (SELECT max(time) FROM readings)) SELECT count(*), max(day) FROM days
SELECT feeder_id, (WITH RECURSIVE a(n) AS (SELECT f.feeder_id UNION ALL SELECT n - 1 FROM a WHERE n > f.feeder_id / 2) SELECT sum(n) FROM a) FROM feeders f
SELECT * FROM feeders f, LATERAL (WITH RECURSIVE a(n) AS (SELECT f.feeder_id UNION SELECT n / 2 FROM a) SELECT n FROM a LIMIT 2) s
SELECT (WITH a AS (SELECT f.name) SELECT name FROM a) FROM feeders f
WITH RECURSIVE a(n) AS (SELECT 1 UNION SELECT n + 0.5 FROM a WHERE n < 3) SELECT * FROM a
WITH RECURSIVE a(n) AS (SELECT 1 UNION SELECT max(n) FROM a) SELECT * FROM a
WITH RECURSIVE a(n) AS (SELECT 1 UNION SELECT a.n FROM a, a b) SELECT * FROM a
WITH RECURSIVE a(n) AS (SELECT 1 UNION SELECT n FROM feeders LEFT JOIN a ON true) SELECT * FROM a
WITH RECURSIVE a(n) AS (SELECT 1 UNION SELECT n FROM a LIMIT 1) SELECT * FROM a
WITH RECURSIVE feeders AS (SELECT * FROM feeders) SELECT * FROM feeders
-- Rows in IN and count, BETWEEN SYMMETRIC, and several percentiles at once.
SELECT meter_id, time, kwh FROM readings WHERE (meter_id, time) IN (SELECT meter_id, max(time) FROM readings GROUP BY 1)
SELECT meter_id, time, (quality, round(kwh)) IN (SELECT quality, round(kwh)::int FROM readings WHERE meter_id = 1), (meter_id, quality) NOT IN (SELECT meter_id::numeric, min(quality) FROM readings GROUP BY 1) FROM readings
SELECT a, b, (a, b) IN (VALUES (1, 1), (2, NULL)), (a, b) = ANY (SELECT 1, 2.0), (a, b) NOT IN (SELECT 1, 1 WHERE false), (a, '1') IN (SELECT b, 1) FROM unnest(ARRAY[1, 2, 3, NULL]) a, unnest(ARRAY[1, 2, NULL]) b
SELECT feeder_id, (feeder_id, count(*)) IN (SELECT f.feeder_id, 2 FROM feeders f WHERE f.feeder_id <= m.feeder_id) FROM meters m GROUP BY 1
SELECT m.meter_id FROM meters m LEFT JOIN feeders f USING (feeder_id) WHERE (f.feeder_id, f.name) NOT IN (SELECT 1, 'x' WHERE false)
SELECT (1, 2) IN (SELECT 1)
SELECT count(DISTINCT (meter_id, quality)), count(DISTINCT (quality, kwh)), count((quality, kwh)) FROM readings
SELECT meter_id, count(DISTINCT (time::date, quality)) FILTER (WHERE kwh > 0) FROM meters LEFT JOIN readings USING (meter_id) GROUP BY 1
SELECT count((f.name, f.feeder_id)), count(DISTINCT (f.name, f.feeder_id)) FROM meters m LEFT JOIN feeders f ON false
SELECT a, a BETWEEN SYMMETRIC 3 AND 2, a NOT BETWEEN SYMMETRIC 1.5 AND 3, a BETWEEN SYMMETRIC NULL AND 2 FROM unnest(ARRAY[1, 2, 3, 4, NULL]) a
SELECT meter_id, percentile_cont(ARRAY[0.9, NULL, 0.25]) WITHIN GROUP (ORDER BY kwh), percentile_disc(ARRAY[1, 0, 0.5]) WITHIN GROUP (ORDER BY time DESC) FROM readings GROUP BY 1
SELECT percentile_disc(ARRAY[]::float8[]) WITHIN GROUP (ORDER BY kwh), percentile_disc(NULL::float8[]) WITHIN GROUP (ORDER BY kwh), percentile_cont(ARRAY[0.5]) WITHIN GROUP (ORDER BY kwh) FILTER (WHERE false) FROM readings
SELECT percentile_cont(ARRAY[0.5, 2]) WITHIN GROUP (ORDER BY kwh) FROM readings
SELECT percentile_cont($1) WITHIN GROUP (ORDER BY kwh) FROM readings -- parameters: 0.5
SELECT percentile_disc($1) WITHIN GROUP (ORDER BY kwh) FROM readings -- parameters: 0.5
SELECT percentile_disc($1) WITHIN GROUP (ORDER BY time) FROM readings -- parameters: 0.5
SELECT date '2027-01-08' + '1'
SELECT interval '1 day' * '2', now() + '1 day' > now()
SELECT x, (SELECT x::text), (SELECT (SELECT x || '/' || y)) FROM (VALUES (1.0, 1), (1.00, 1), (1.0, 2), (NULL, 1), (1.0, 1), (NULL, 1)) v(x, y)
SELECT meter_id, time FROM readings a WHERE kwh > (SELECT avg(kwh) FROM readings b WHERE b.meter_id = a.meter_id)
SELECT i, sum(x) OVER w, avg(x) OVER w, max(x) OVER w, min(x) OVER w, count(x) FILTER (WHERE i % 3 > 0) OVER w FROM (SELECT i, round(nullif(i * 7 % 5, 2), i % 4) AS x FROM generate_series(1, 60) i) v WINDOW w AS (ORDER BY i ROWS BETWEEN 6 PRECEDING AND 1 FOLLOWING)
SELECT i FROM (VALUES (1, 'NaN'::float8), (2, '-0'), (3, 0), (4, '-0'), (5, NULL), (6, '-Infinity'), (7, 'Infinity'), (8, -1e-300), (9, 'NaN')) v(i, x) ORDER BY x DESC NULLS LAST, i
SELECT i FROM (VALUES (1, 9007199254740993), (2, 9007199254740992), (3, 0.30), (4, 0.3), (5, -0.1), (6, NULL), (7, 0.30), (8, -9007199254740993)) v(i, x) ORDER BY x NULLS FIRST, i
SELECT i FROM (VALUES (1, 0.10000000000000003), (2, 0.1), (3, 0.100000000000000001), (4, 1e30), (5, 0.10000000000000000)) v(i, x) ORDER BY x, i DESC
SELECT x FROM (VALUES ('abcdefghz'), ('abcdefgh'), (''), (NULL), ('abcdefgha'), ('ä')) v(x) ORDER BY x DESC
SELECT sum(CASE WHEN $1::numeric <> 0 THEN kwh + 1 / $1::numeric END), max(CASE WHEN $1::numeric <> 0 THEN kwh * (1 / $1::numeric) END) FROM readings -- parameters: 0
SELECT meter_id, time FROM readings WHERE kwh * $1::int + $2 > 9 ORDER BY kwh - $2 DESC, 1, 2 LIMIT 5 -- parameters: 4|0.25
-- These fail before their first row, at their second row, and at their last row.
SELECT sum(1 / (meter_id - 42)) FROM readings
SELECT 1 / (meter_id - 2) FROM meters ORDER BY meter_id
SELECT 1 / (meter_id - 100) FROM meters ORDER BY meter_id
SELECT E'\303\244\v\x41\x\1011', U&'\00e4\+01F600\D83D\DE00\\', $a$'$$a$, 1 AS aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaä
SELECT sum(feeder_id) OVER (w) FROM feeders WINDOW w AS (ORDER BY feeder_id ROWS 1 PRECEDING)
SELECT sum(feeder_id) OVER (w), sum(feeder_id) OVER v FROM feeders WINDOW w AS (ORDER BY feeder_id), v AS (ORDER BY feeder_id ROWS 1 PRECEDING)
WITH RECURSIVE a(s, n, m, k) AS (SELECT 'a'::varchar(3), 1.5, rate, 1::numeric(2) + 1 FROM meters UNION SELECT (s || 'b')::varchar(3), (n + 1)::numeric(4, 2), m + 1, k FROM a WHERE n < 5) SELECT * FROM a
SELECT time '22:00:00+01', time '22:00:00.5 -05:30', time '24:00+0100'
SELECT time '22:00:00+16'
SELECT quote_literal(''), quote_literal('it''s'), quote_literal('a\b'), quote_literal(NULL::text), pg_is_other_temp_schema(11)
SELECT count(*) FROM readings WHERE meter_id BETWEEN $1 AND $1 + 2 AND $2 BETWEEN kwh AND $3 -- parameters: 2|1.5|10
SELECT count(*) FROM readings WHERE (time, meter_id) IN (SELECT min(time), meter_id::int FROM readings GROUP BY 2 UNION ALL VALUES (NULL::timestamptz, 1), (now(), NULL), (now(), -1))
SELECT count(*) FROM readings WHERE (meter_id, time) IN (SELECT 1, now() WHERE false) OR (meter_id, pulses) IN (VALUES (2, 7), (3, 8)) OR (meter_id, time) IN (VALUES (4, timestamp '2026-03-28 20:00'))
SELECT count(*) FROM readings WHERE (meter_id, pulses) IN (SELECT g / 10000, g % 10 FROM generate_series(1, 33000) g)
SELECT count(*) FROM events WHERE (meter_id, kind) IN (VALUES (2, 'out'), (3, 'sag'), (4, 'a#b'), (42, 'outage'))
