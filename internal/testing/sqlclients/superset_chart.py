"""Has Superset draw the load curve of feeder 7 from the server that PGHOST names. check-superset runs it."""

import collections
import csv
import datetime
import json
import os
import subprocess
import sys
import threading

import requests
from superset.app import create_app
from werkzeug.serving import make_server

server = make_server("127.0.0.1", 0, create_app(), threaded=True)
threading.Thread(target=server.serve_forever, daemon=True).start()
base_url = f"http://127.0.0.1:{server.server_port}"


def call_api(path: str, body: dict | None = None) -> dict:
    response = requests.request("GET" if body is None else "POST", f"{base_url}/api/v1/{path}", json=body, timeout=120)
    assert response.ok, (path, response.text)
    return response.json()


uri = "postgresql://{PGUSER}@{PGHOST}:{PGPORT}/{PGDATABASE}".format(**os.environ)
call_api("database/test_connection/", {"sqlalchemy_uri": uri})
database = call_api("database/", {"database_name": "regiondb", "sqlalchemy_uri": uri})["id"]
assert "public" in call_api(f"database/{database}/schemas/")["result"]
assert call_api(f"database/{database}/tables/?q=(schema_name:public)")["count"] == 2
metadata = call_api(f"database/{database}/table_metadata/?name=readings&schema=public")
assert [column["name"] for column in metadata["columns"]] == ["meter_id", "time", "kwh", "quality"], metadata
assert len(call_api("sqllab/execute/", {"database_id": database, "schema": "public", "sql": metadata["selectStar"]})["data"]) == 24

table = call_api("dataset/", {"database": database, "schema": "public", "table_name": "readings"})["id"]
assert sorted(call_api(f"datasource/table/{table}/column/meter_id/values/")["result"]) == [1, 2, 3]
join = 'SELECT feeder_id, time, kwh FROM readings JOIN "Meter-Sites" USING (meter_id)'
dataset = call_api("dataset/", {"database": database, "schema": "public", "table_name": "feeders", "sql": join})["id"]

metric = {"expressionType": "SIMPLE", "aggregate": "SUM", "column": {"column_name": "kwh"}, "label": "kwh"}
time_range = "2027-01-15 : 2027-01-16"
for grain, seconds in {"PT15M": 900, "PT30M": 1800, "PT1H": 3600, "P1D": 86400}.items():
    expected: dict[float, float] = collections.defaultdict(float)
    with open("testdata/readings.csv") as readings:
        for reading in csv.DictReader(readings):
            if reading["meter_id"] in ("1", "2"):
                instant = datetime.datetime.fromisoformat(reading["time"]).timestamp()
                expected[instant // seconds * seconds * 1000] += float(reading["kwh"])
    axis = {"columnType": "BASE_AXIS", "expressionType": "SQL", "sqlExpression": "time", "label": "time", "timeGrain": grain}
    filters = [{"col": "feeder_id", "op": "IN", "val": [7]}, {"col": "time", "op": "TEMPORAL_RANGE", "val": time_range}]
    query = {"columns": [axis], "metrics": [metric], "filters": filters, "orderby": [[metric, False]], "row_limit": 10000}
    result = call_api("chart/data", {"datasource": {"id": dataset, "type": "table"}, "queries": [query]})["result"][0]
    print(result["query"].strip())
    actual = {point["time"]: round(point["kwh"], 6) for point in result["data"]}
    assert actual == {instant: round(kwh, 6) for instant, kwh in expected.items()}, actual

where = {"clause": "WHERE", "expressionType": "SIMPLE"}
form = {
    "viz_type": "echarts_timeseries_line",
    "datasource": f"{dataset}__table",
    "x_axis": "time",
    "time_grain_sqla": "PT15M",
    "metrics": [metric],
    "adhoc_filters": [
        {**where, "subject": "feeder_id", "operator": "IN", "comparator": [7]},
        {**where, "subject": "time", "operator": "TEMPORAL_RANGE", "comparator": time_range},
    ],
}
chart = {"slice_name": "Feeder 7", "viz_type": form["viz_type"], "params": json.dumps(form)}
chart_id = call_api("chart/", {**chart, "datasource_id": dataset, "datasource_type": "table"})["id"]
# The browser resolves no name, so it reaches only Superset.
browser = ["chromium", "--headless", "--no-sandbox", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"]
browser += [f"--user-data-dir={os.environ['SUPERSET_HOME']}/browser", "--window-size=1400,800", "--virtual-time-budget=30000"]
browser += [f"--screenshot={sys.argv[1]}", "--dump-dom", f"{base_url}/explore/?slice_id={chart_id}"]
page = subprocess.run(browser, check=True, capture_output=True, text=True, timeout=300).stdout
assert "<canvas" in page and "8 rows" in page, "Superset drew no chart"
