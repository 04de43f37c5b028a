-- Statements of the forms that Grafana's PostgreSQL data source sends, by the simple protocol.
SELECT current_setting('server_version_num')::int/100 as version;
SELECT extversion FROM pg_extension WHERE extname = 'timescaledb';

-- Panels, after the expansion of $__timeFilter, $__timeGroupAlias, $__timeEpoch and $__unixEpochFilter
SELECT floor(extract(epoch from "time")/1800)*1800 AS "time", meter_id::text AS metric, avg(kwh) FROM readings
  WHERE "time" BETWEEN '2027-01-15T08:10:00.123Z' AND '2027-01-15T10:00:00Z' AND meter_id IN ('1','2') GROUP BY 1, 2 ORDER BY 1, 2;
SELECT floor(extract(epoch from "time")/0.5)*0.5 AS "time", sum(kwh) FROM readings GROUP BY 1 ORDER BY 1 LIMIT 50;
SELECT extract(epoch from "time") as "time", kwh FROM readings WHERE meter_id = 3 AND extract(epoch from "time") >= 1800001000 ORDER BY 1;

-- The query builder's lists of tables and columns
SELECT $$quote_ident(table_schema) IN (
  SELECT CASE WHEN trim(s[i]) = '"$user"' THEN user ELSE trim(s[i]) END
  FROM generate_series(array_lower(string_to_array(current_setting('search_path'), ','), 1), array_upper(string_to_array(current_setting('search_path'), ','), 1)) AS i,
    string_to_array(current_setting('search_path'), ',') s)$$ AS is_in_path \gset
SELECT CASE WHEN :is_in_path THEN quote_ident(table_name) ELSE quote_ident(table_schema) || '.' || quote_ident(table_name) END AS "table"
  FROM information_schema.tables WHERE quote_ident(table_schema) NOT IN ('information_schema', 'pg_catalog', '_timescaledb_cache')
  ORDER BY CASE WHEN :is_in_path THEN 0 ELSE 1 END, 1;
SELECT quote_ident(column_name) AS "column", data_type AS "type" FROM information_schema.columns
  WHERE CASE WHEN array_length(parse_ident('readings'), 1) = 2
    THEN quote_ident(table_schema) = (parse_ident('readings'))[1] AND quote_ident(table_name) = (parse_ident('readings'))[2]
    ELSE quote_ident(table_name) = 'readings' AND :is_in_path END ORDER BY 1;
SELECT quote_ident(column_name) AS "column", data_type AS "type" FROM information_schema.columns
  WHERE CASE WHEN array_length(parse_ident('public.readings'), 1) = 2
    THEN quote_ident(table_schema) = (parse_ident('public.readings'))[1] AND quote_ident(table_name) = (parse_ident('public.readings'))[2]
    ELSE quote_ident(table_name) = 'public.readings' AND :is_in_path END ORDER BY 1;
SELECT schema_name FROM information_schema.schemata WHERE schema_name !~ '^pg_' AND schema_name <> 'information_schema';
