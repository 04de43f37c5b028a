"""Prints what psycopg, asyncpg, pandas and SQLAlchemy read from the server that PGHOST names."""

import asyncio
import datetime
import decimal
import io
import sys
import warnings

import pandas
import sqlalchemy

driver = sys.argv[1]
warnings.simplefilter("error", sqlalchemy.exc.SAWarning)
engine = sqlalchemy.create_engine(f"postgresql+{driver}://")
inspector = sqlalchemy.inspect(engine)
print(inspector.default_schema_name, inspector.get_schema_names())
print(sorted(inspector.get_table_names()), inspector.get_view_names(), inspector.get_sequence_names())
print(inspector.has_table("readings"), inspector.has_table("missing"), inspector.has_table("readings", "public"))
for name in ("readings", "Meter-Sites"):
    for schema in (None, "public"):
        print(inspector.get_columns(name, schema))
        print(inspector.get_pk_constraint(name, schema), inspector.get_foreign_keys(name, schema))
        print(inspector.get_indexes(name, schema), inspector.get_unique_constraints(name, schema))
        print(inspector.get_check_constraints(name, schema), inspector.get_table_comment(name, schema))

metadata = sqlalchemy.MetaData()
metadata.reflect(engine)
readings = metadata.tables["readings"]
start = datetime.datetime(2027, 1, 15, 9, tzinfo=datetime.UTC)
query = (
    sqlalchemy.select(readings.c.meter_id, sqlalchemy.func.sum(readings.c.kwh).label("kwh"))
    .where(readings.c.meter_id.in_([1, 2]), readings.c.time >= start, readings.c.kwh > decimal.Decimal("0.1"))
    .group_by(readings.c.meter_id)
    .order_by(readings.c.meter_id)
    .limit(5)
)
with engine.connect() as connection:
    print(connection.execute(query).all())
    print(pandas.read_sql(query, connection).to_csv())
    print(pandas.read_sql("SELECT * FROM readings ORDER BY 1, 2", connection).to_csv())
    print(connection.execute(query.execution_options(stream_results=True)).all())
    print(pandas.read_sql_table("Meter-Sites", connection).dtypes)

if driver == "psycopg2":
    for options in ({}, {"sep": ";", "null": "", "columns": ("kwh", "meter_id", "quality")}):
        copied = io.StringIO()
        engine.raw_connection().cursor().copy_to(copied, "readings", **options)
        print(sorted(copied.getvalue().splitlines()))

if driver == "psycopg":
    import asyncpg
    import psycopg

    with psycopg.connect() as direct:
        direct.execute("SET TIME ZONE 'Europe/Berlin'")
        direct.commit()
        text = "SELECT * FROM readings WHERE meter_id = ANY(%s) AND time >= %s AND kwh > %s ORDER BY 1, 2 LIMIT %s"
        # The sixth execution is prepared, and a rollback deallocates it.
        for index in range(8):
            parameters = ([index, 3], start, decimal.Decimal("0.1"), 3)
            print(direct.execute(text, parameters, binary=index % 2 == 0, prepare=index > 4).fetchall())
        try:
            direct.execute("SELECT missing FROM readings")
        except psycopg.errors.UndefinedColumn:
            direct.rollback()
        print(direct.execute('SELECT * FROM "Meter-Sites" ORDER BY 1', binary=True).fetchall())
        print(sum(1 for _ in direct.cursor().stream("SELECT * FROM readings")))
        with warnings.catch_warnings(action="ignore", category=UserWarning):
            print(pandas.read_sql("SELECT * FROM readings WHERE meter_id = %s ORDER BY 2", direct, params=(2,)))

    async def print_array_results() -> None:
        connection = await asyncpg.connect()
        text = "SELECT * FROM readings WHERE meter_id = ANY($1) AND (time = ANY($2) OR kwh = ANY($3)) ORDER BY 1, 2"
        print(await connection.fetch(text, [1, 3, None], [start], [decimal.Decimal("0.25")]))
        print(await connection.fetch('SELECT array_agg(latitude ORDER BY latitude), ARRAY[1, NULL] FROM "Meter-Sites"'))
        copied = io.BytesIO()
        text = "SELECT *, $3::text FROM readings WHERE meter_id = ANY($1) AND time >= $2 ORDER BY 1, 2"
        await connection.copy_from_query(text, [1, 3], start, "it's a \\", output=copied, format="csv", header=True, null="NA")
        await connection.copy_from_table("Meter-Sites", columns=["Name"], schema_name="public", output=io.BytesIO())
        print(copied.getvalue())
        await connection.close()

    asyncio.run(print_array_results())
