-- The statements that check-superset prints, and others of Superset's PostgreSQL driver and SQL Lab.
SELECT DATE_TRUNC('hour', time) + INTERVAL '15 minutes' * FLOOR(EXTRACT(MINUTE FROM time) / 15) AS time, sum(kwh) AS kwh
FROM (SELECT feeder_id, time, kwh FROM readings JOIN "Meter-Sites" USING (meter_id)
) AS virtual_table
WHERE feeder_id IN (7) AND time >= TO_TIMESTAMP('2027-01-15 00:00:00.000000', 'YYYY-MM-DD HH24:MI:SS.US') AND time < TO_TIMESTAMP('2027-01-16 00:00:00.000000', 'YYYY-MM-DD HH24:MI:SS.US') GROUP BY DATE_TRUNC('hour', time) + INTERVAL '15 minutes' * FLOOR(EXTRACT(MINUTE FROM time) / 15) ORDER BY kwh DESC
 LIMIT 10000;
SELECT DATE_TRUNC('hour', time) + INTERVAL '30 minutes' * FLOOR(EXTRACT(MINUTE FROM time) / 30) AS time, sum(kwh) AS kwh
FROM (SELECT feeder_id, time, kwh FROM readings JOIN "Meter-Sites" USING (meter_id)
) AS virtual_table
WHERE feeder_id IN (7) AND time >= TO_TIMESTAMP('2027-01-15 00:00:00.000000', 'YYYY-MM-DD HH24:MI:SS.US') AND time < TO_TIMESTAMP('2027-01-16 00:00:00.000000', 'YYYY-MM-DD HH24:MI:SS.US') GROUP BY DATE_TRUNC('hour', time) + INTERVAL '30 minutes' * FLOOR(EXTRACT(MINUTE FROM time) / 30) ORDER BY kwh DESC
 LIMIT 10000;
SELECT DATE_TRUNC('hour', time) AS time, sum(kwh) AS kwh
FROM (SELECT feeder_id, time, kwh FROM readings JOIN "Meter-Sites" USING (meter_id)
) AS virtual_table
WHERE feeder_id IN (7) AND time >= TO_TIMESTAMP('2027-01-15 00:00:00.000000', 'YYYY-MM-DD HH24:MI:SS.US') AND time < TO_TIMESTAMP('2027-01-16 00:00:00.000000', 'YYYY-MM-DD HH24:MI:SS.US') GROUP BY DATE_TRUNC('hour', time) ORDER BY kwh DESC
 LIMIT 10000;
SELECT DATE_TRUNC('day', time) AS time, sum(kwh) AS kwh
FROM (SELECT feeder_id, time, kwh FROM readings JOIN "Meter-Sites" USING (meter_id)
) AS virtual_table
WHERE feeder_id IN (7) AND time >= TO_TIMESTAMP('2027-01-15 00:00:00.000000', 'YYYY-MM-DD HH24:MI:SS.US') AND time < TO_TIMESTAMP('2027-01-16 00:00:00.000000', 'YYYY-MM-DD HH24:MI:SS.US') GROUP BY DATE_TRUNC('day', time) ORDER BY kwh DESC
 LIMIT 10000;
set search_path = "public";
SELECT meter_id, time, kwh, quality FROM public.readings LIMIT 100;
SELECT datname FROM pg_database WHERE datistemplate = false;
SELECT spelling, n.nspname::text FROM unnest(ARRAY['readings', '"Meter-Sites"', 'missing']::text[]) AS s(spelling)
  JOIN pg_catalog.pg_class AS c ON c.oid = pg_catalog.to_regclass(spelling) JOIN pg_catalog.pg_namespace AS n ON n.oid = c.relnamespace ORDER BY 1;
SELECT pg_backend_pid() > 0;
SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE pid='0';
