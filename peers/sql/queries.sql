-- Each line is a query and its name. $1 is a random meter. Ties are broken, so that the results can be compared.
SELECT * FROM readings WHERE meter_id = $1 AND time = '2027-01-08 12:00'; -- one row
SELECT * FROM readings WHERE meter_id = $1 AND time >= '2027-01-08' AND time < '2027-01-09'; -- Q1 last day
SELECT date_trunc('day', time), sum(kwh) FROM readings WHERE meter_id = $1 AND time >= '2026-12-26' GROUP BY 1; -- Q2 daily totals
SELECT * FROM readings WHERE meter_id = $1 ORDER BY time DESC LIMIT 1; -- Q3 latest reading
SELECT time, sum(kwh) FROM readings JOIN meters USING (meter_id) WHERE feeder_id = 7 AND time >= '2027-01-08' AND time < '2027-01-09' GROUP BY 1 ORDER BY 1; -- Q4 feeder curve
SELECT time, sum(kwh) FROM readings JOIN meters USING (meter_id) WHERE feeder_id = 7 AND time >= '2027-01-02' AND time < '2027-01-09' GROUP BY 1 ORDER BY 1; -- Q4 seven days
SELECT meter_id, sum(kwh) FROM readings WHERE time >= '2027-01-01' GROUP BY 1; -- Q5 bill
SELECT meter_id, sum(kwh), count(*) FILTER (WHERE quality = 'E'), sum(kwh) FILTER (WHERE extract(hour FROM time AT TIME ZONE 'Europe/Berlin') BETWEEN 7 AND 19) FROM readings WHERE time >= '2027-01-01' GROUP BY 1; -- Q6 time-of-use bill
SELECT meter_id, min(volts) FROM readings WHERE time >= '2027-01-08' AND time < '2027-01-09' GROUP BY 1 ORDER BY 2, 1 LIMIT 100; -- Q7 sags
SELECT m.meter_id, 96 - count(r.time) FROM meters m LEFT JOIN readings r ON r.meter_id = m.meter_id AND r.time >= '2027-01-08' AND r.time < '2027-01-09' GROUP BY 1 HAVING count(r.time) < 96; -- Q8 gaps
SELECT DISTINCT meter_id FROM events WHERE kind = 'outage' AND time >= '2027-01-08 23:00'; -- Q9 outages
SELECT * FROM meters WHERE serial = 'S-42'; -- Q10 serial number
SELECT time, sum(kwh) FROM readings WHERE time >= '2027-01-08' AND time < '2027-01-09' GROUP BY 1 ORDER BY 1; -- Q11 system curve
SELECT tariff, date_trunc('hour', time), sum(kwh), avg(volts) FROM readings JOIN meters USING (meter_id) WHERE time >= '2027-01-08' GROUP BY 1, 2; -- curves by tariff
SELECT feeder_id, time, sum(kwh) FROM readings JOIN meters USING (meter_id) WHERE time >= '2027-01-08' GROUP BY 1, 2; -- curves of all feeders
SELECT feeder_id, sum(kwh), max(kwh) FROM readings JOIN meters USING (meter_id) WHERE time >= '2027-01-01' GROUP BY 1; -- totals by feeder
SELECT meter_id, time, volts FROM readings WHERE volts < 221.2 AND time >= '2027-01-02'; -- readings below a threshold
SELECT meter_id, time, kwh FROM readings WHERE time >= '2027-01-08' ORDER BY kwh DESC, meter_id, time LIMIT 10; -- highest readings
SELECT quality, count(*), count(DISTINCT meter_id) FROM readings WHERE time >= '2027-01-08' GROUP BY 1; -- meters by quality
SELECT round(volts), count(*) FROM readings WHERE time >= '2027-01-08' GROUP BY 1; -- histogram
SELECT sum(kwh * volts) FROM readings WHERE time >= '2027-01-08'; -- product of columns
SELECT meter_id, max(time) FROM readings GROUP BY 1 HAVING max(time) < '2027-01-08 23:00'; -- silent meters
SELECT meter_id FROM meters m WHERE NOT EXISTS (SELECT 1 FROM readings r WHERE r.meter_id = m.meter_id AND r.time >= '2027-01-08'); -- meters without readings
SELECT meter_id, max(total) FROM (SELECT meter_id, date_trunc('day', time), sum(kwh) AS total FROM readings WHERE time >= '2027-01-01' GROUP BY 1, 2) days GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20; -- peak days
SELECT count(*) FROM (SELECT kwh - lag(kwh) OVER (PARTITION BY meter_id ORDER BY time) AS step FROM readings WHERE time >= '2027-01-08') steps WHERE step > 1; -- steps
SELECT meter_id, sum(round(kwh * volts, 1)) FROM readings WHERE time >= '2027-01-08' GROUP BY 1; -- rounded products
