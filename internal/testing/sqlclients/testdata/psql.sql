\dt
\dt read*
\dt public.*
\d
\d readings
\d "Meter-Sites"
\di
\dv
\pset tuples_only
SELECT nspname FROM pg_namespace WHERE nspname <> 'pg_toast' ORDER BY 1;
SELECT * FROM "Meter-Sites" ORDER BY 1;
SELECT table_name, column_name, ordinal_position, is_nullable, data_type, udt_name, numeric_precision, numeric_scale, datetime_precision, column_default
  FROM information_schema.columns WHERE table_schema = 'public' ORDER BY 1, 3;
SELECT c.table_name, c.constraint_name, column_name, ordinal_position FROM information_schema.table_constraints c
  JOIN information_schema.key_column_usage USING (constraint_schema, constraint_name) WHERE constraint_type = 'PRIMARY KEY' AND c.table_schema = 'public' ORDER BY 1, 4;
SELECT indrelid::regclass, indkey, indkey[0], indkey[2], array_lower(indkey, 1), pg_get_indexdef(indexrelid) FROM pg_index WHERE indrelid = 'public."Meter-Sites"'::regclass;
SELECT 'READINGS'::regclass, to_regclass('missing'), 'int8'::regtype, to_regtype('double precision'), 1184::regtype, 'public'::regnamespace::oid;
SELECT quote_ident(n), parse_ident(quote_ident(n) || ' . Ab') FROM unnest(ARRAY['kwh', 'time', 'name', 'user', 'A', 'a"b', 'ä', '1a']) n;
SELECT tablename, tableowner FROM pg_tables WHERE schemaname = current_schema ORDER BY 1;
\copy readings TO STDOUT CSV HEADER
\copy (SELECT * FROM "Meter-Sites" ORDER BY 1) TO STDOUT
\set FETCH_COUNT 5
SELECT * FROM readings ORDER BY 1, 2;
