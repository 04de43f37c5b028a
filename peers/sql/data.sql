-- DuckDB generates the tables from the variables meter_count and day_count. The last day is 2027-01-08.
-- Readings are stored as daily uploads would be: by day, then by meter and time. That order lets
-- DuckDB's zone maps and PostgreSQL's indexes serve both one meter and one day.
CREATE MACRO draw(meter, number, stream) AS (hash(hash(meter * 1000003 + number) + stream) % 1000000 + 1) / 1000001;
CREATE MACRO convert_quarter(quarter) AS to_timestamp(1799452800 - 900 * (96 * getvariable('day_count') - quarter));

CREATE TABLE meters AS
SELECT range AS meter_id, 'S-' || range AS serial, floor(draw(range, 0, 1) * getvariable('meter_count') / 500)::BIGINT AS feeder_id,
  CASE WHEN draw(range, 0, 2) < 0.8 THEN 'home' WHEN draw(range, 0, 2) < 0.95 THEN 'shop' ELSE 'plant' END AS tariff
FROM range(getvariable('meter_count'));

-- Unlike a range, a table is read on all cores.
CREATE TEMPORARY TABLE meter_days AS
SELECT range % getvariable('meter_count') AS meter_id, range // getvariable('meter_count') AS day FROM range(getvariable('meter_count') * getvariable('day_count'));

-- On each day, one in 20 meters loses a tenth of its readings, and one in 1,000 loses all.
CREATE TABLE readings AS
SELECT meter_id, convert_quarter(quarter) AS time, (-ln(draw(meter_id, quarter, 3)) * (0.05 + draw(meter_id, 0, 4) / 3))::DECIMAL(9, 3) AS kwh,
  (221 + 9 * (draw(meter_id, quarter, 5) + draw(meter_id, quarter, 6)))::DECIMAL(4, 1) AS volts,
  CASE WHEN draw(meter_id, quarter, 7) < 0.02 THEN 'E' ELSE 'A' END AS quality
FROM (SELECT meter_id, day, 96 * day + unnest(range(96)) AS quarter FROM meter_days)
WHERE draw(meter_id, day, 8) > 0.05 OR draw(meter_id, day, 8) > 0.001 AND draw(meter_id, quarter, 9) > 0.1;

CREATE TABLE events AS
SELECT meter_id, convert_quarter(0) + to_seconds(floor((number + draw(meter_id, number, 10)) * 3456) * getvariable('day_count')) AS time,
  CASE WHEN draw(meter_id, number, 11) < 0.1 THEN 'outage' ELSE 'heartbeat' END AS kind
FROM (SELECT range // 25 AS meter_id, range % 25 AS number FROM range(25 * getvariable('meter_count'))) ORDER BY time;
