package sql

import (
	"math/rand/v2"
	"regexp"
	"strings"
)

// queryGrammar maps each symbol to its alternatives, which are separated by " | ". Beyond a depth,
// a symbol is replaced by its variant with a trailing 0, if it has one.
//
// Only the symbols with a capital letter may fail, and they appear only where PostgreSQL evaluates
// them for every row. No query's result depends on the order in which rows are read.
var queryGrammar = map[string]string{
	"query": `{scalarQuery} | {scalarQuery} | {scalarQuery} | {rowQuery} | {groupQuery} | {groupQuery} | {joinQuery} | {joinQuery} | {windowQuery} | {nestedQuery}`,
	"scalarQuery": `SELECT {Any} FROM readings r WHERE meter_id = {meter} | SELECT {Any}, {any} FROM readings r WHERE meter_id = 3 AND time > '2026-10-25' | ` +
		`SELECT {any}, {any}, {any} FROM readings r WHERE meter_id = {meter}`,
	"rowQuery": `SELECT *, {any} FROM readings r WHERE {filter} | SELECT * FROM readings r WHERE {filter} ORDER BY {keyOrder} {limit} | ` +
		`SELECT meter_id, time, {exact} AS x FROM readings r WHERE {filter} ORDER BY x {direction}, 1, 2 {limit} | ` +
		`SELECT * FROM readings r WHERE {filter} ORDER BY {column} {direction}, {keyOrder} {limit} | SELECT {column} FROM readings r WHERE {filter} ORDER BY 1 {direction} {limit} | ` +
		`SELECT r.*, m.serial FROM {join} WHERE {joinFilter} ORDER BY {column} {direction}, r.time {direction}, r.meter_id, 8 {limit} | ` +
		`SELECT meter_id, time, {formula} FROM readings r WHERE {filter} ORDER BY 3 {direction}, 2, 1 {limit} | ` +
		`SELECT DISTINCT ON (meter_id) * FROM readings r WHERE {filter} ORDER BY meter_id {direction}, time {direction} | ` +
		`SELECT DISTINCT ON (quality) * FROM readings r WHERE {filter} ORDER BY quality {direction}, time {direction}, meter_id | ` +
		`SELECT DISTINCT {key}, {key} FROM readings r WHERE {filter} ORDER BY 1 {direction}, 2 {direction} {limit} | SELECT DISTINCT meter_id FROM readings r WHERE {keyFilter} | ` +
		`SELECT * FROM readings r WHERE meter_id = {meter} AND {filter} ORDER BY time {direction} {limit} | ` +
		`SELECT * FROM events r WHERE {eventFilter} ORDER BY kind {direction}, meter_id {direction}, time {direction} {limit} | ` +
		`SELECT DISTINCT ON (kind, meter_id) * FROM events r WHERE {eventFilter} ORDER BY kind, meter_id, time {direction} | ` +
		`SELECT * FROM readings r WHERE {keyList} ORDER BY {keyOrder} {limit} | SELECT DISTINCT ON (meter_id) * FROM readings r WHERE {filter} ORDER BY meter_id {direction}, {column} {direction}, time | ` +
		`SELECT * FROM feeders WHERE feeder_id {comparison} {meter} ORDER BY 1 {direction} {limit}`,
	"groupQuery": `SELECT {aggregate}, {aggregate} FROM readings r WHERE {filter} | SELECT {key}, {aggregate}, {aggregate} FROM readings r WHERE {filter} GROUP BY 1 | ` +
		`SELECT {key}, {key}, {aggregate} FROM readings r WHERE {filter} GROUP BY 1, 2 HAVING {having} ORDER BY 2 {direction}, 1 {limit} | ` +
		`SELECT meter_id, {key}, {aggregate} FROM readings r WHERE {filter} GROUP BY 1, 2 | SELECT meter_id, {aggregate} FROM readings r WHERE {filter} GROUP BY 1 HAVING {having} ORDER BY 1 {direction} {limit} | ` +
		`SELECT time, {aggregate} FROM readings r WHERE meter_id = {meter} GROUP BY 1 ORDER BY 1 {direction} | SELECT kind, meter_id, count(*) FROM events r WHERE {eventFilter} GROUP BY 1, 2 ORDER BY 1, 2 | ` +
		`SELECT meter_id, {extreme}(time) FROM readings r WHERE {keyFilter} GROUP BY 1 ORDER BY 1 | SELECT {extreme}(time) FROM readings r WHERE {keyFilter} | ` +
		`SELECT kind, {extreme}(meter_id) FROM events r WHERE {eventFilter} GROUP BY 1 | SELECT kind, {extreme}(time) FROM events r WHERE {eventFilter} GROUP BY 1 | ` +
		`SELECT meter_id, count(note), count(DISTINCT kind) FROM events r WHERE {eventFilter} GROUP BY 1`,
	"joinQuery": `SELECT r.time, r.kwh, m.* FROM {join} WHERE {joinFilter} | SELECT {joinKey}, {aggregate}, {joinAggregate} FROM {join} WHERE {joinFilter} GROUP BY 1 | ` +
		`SELECT m.meter_id, {key}, {simpleAggregate} FROM {join} WHERE {joinFilter} GROUP BY 1, 2 | SELECT m.meter_id, {joinAggregate} FROM {join} WHERE {joinFilter} GROUP BY 1 ORDER BY 1 | ` +
		`SELECT r.meter_id, {joinAggregate} FROM {join} WHERE {joinFilter} GROUP BY 1 ORDER BY 1 {direction} | ` +
		`SELECT {joinKey}, {key}, {simpleAggregate}, {simpleAggregate} FROM {join} WHERE {joinFilter} GROUP BY 1, 2 | SELECT {simpleAggregate}, {joinAggregate} FROM {join} WHERE {joinFilter} | ` +
		`SELECT f.name, {key}, {simpleAggregate} FROM {join} {joinType} feeders f ON f.feeder_id = m.feeder_id WHERE {joinFilter} GROUP BY 1, 2 | ` +
		`SELECT {key}, {simpleAggregate} FROM readings r, meters m, feeders f WHERE m.meter_id = r.meter_id AND f.feeder_id = m.feeder_id AND f.name <> 'north' AND {filter} GROUP BY 1 | ` +
		`SELECT e.kind, {simpleAggregate} FROM readings r {joinType} events e ON e.meter_id = r.meter_id AND {eventJoin} WHERE {filter} GROUP BY 1`,
	"windowQuery": `SELECT meter_id, time, {window}, {window} FROM readings r WHERE {filter} | ` +
		`SELECT * FROM (SELECT meter_id, time, quality, {window} AS w FROM readings r) r WHERE {keyFilter} AND quality <> 'e' | ` +
		`SELECT meter_id, time, {meterWindow}, {meterWindow} FROM readings r WHERE {filter} ORDER BY {keyOrder} {limit} | ` +
		`SELECT meter_id, sum(a), max(b) FROM (SELECT r.meter_id, {meterWindow} AS a, {meterWindow} AS b FROM {meterSource} WHERE {filter}) s GROUP BY 1 ORDER BY 1 {direction} | ` +
		`SELECT meter_id, d, rank() OVER (PARTITION BY meter_id ORDER BY n {direction}) FROM (SELECT meter_id, {date0} AS d, count(*) AS n FROM readings r WHERE {filter} GROUP BY 1, 2) s ORDER BY 1, 2 {direction} | ` +
		`SELECT kind, meter_id, count(*) OVER (PARTITION BY meter_id, kind ORDER BY time {direction}), rank() OVER (PARTITION BY kind ORDER BY note) FROM events r WHERE {eventFilter} | ` +
		`SELECT {key}, sum(sum(kwh)) OVER (ORDER BY count(*)), rank() OVER (ORDER BY max(pulses) {direction}) FROM readings r WHERE {filter} GROUP BY 1`,
	"nestedQuery": `SELECT k, count(*), sum(kwh) FROM (SELECT *, {key} AS k FROM readings r WHERE {filter}) r WHERE {filter} GROUP BY 1 | ` +
		`WITH a AS (SELECT r.meter_id, r.time, count(*) AS n FROM readings r WHERE {filter} GROUP BY 1, 2) SELECT count(*), sum(n) FROM a r WHERE {keyFilter} | ` +
		`WITH a AS (SELECT {key} AS k, sum(pulses) AS n FROM readings r WHERE {filter} GROUP BY 1) SELECT k, n, n - (SELECT max(n) FROM a) FROM a | ` +
		`SELECT count(*), sum(kwh) FROM readings r WHERE {filter} AND r.meter_id {not} IN (SELECT {meterColumn} FROM meters m WHERE {meterFilter}) | ` +
		`SELECT m.meter_id, (SELECT {simpleAggregate} FROM readings r WHERE r.meter_id = m.meter_id AND {filter}) AS x FROM meters m | ` +
		`SELECT * FROM meters m WHERE {not} EXISTS (SELECT 1 FROM readings r WHERE r.meter_id = m.meter_id AND r.time > m.installed AND {filter}) | ` +
		`SELECT * FROM meters m WHERE {meterFilter} AND {exists} | SELECT m.feeder_id, count(*) FROM meters m WHERE {exists} AND {exists} GROUP BY 1 | ` +
		`SELECT m.meter_id, e FROM (SELECT *, {exists} AS e FROM meters m) m {joinType} feeders f USING (feeder_id) WHERE e AND {not} e | ` +
		`SELECT {key}, {simpleAggregate} FROM readings r WHERE {filter} AND {not} EXISTS (SELECT 1 FROM meters m WHERE m.meter_id = r.{readingColumn} AND {meterFilter}) GROUP BY 1 | ` +
		`SELECT m.serial, l.* FROM meters m {lateralType} LATERAL (SELECT time, kwh + m.rate AS x, 1 AS one FROM readings r WHERE r.meter_id = m.meter_id AND {filter} ORDER BY time DESC LIMIT 2) l ON {meterFilter} | ` +
		`SELECT * FROM (SELECT meter_id, time FROM readings r WHERE {filter} UNION {all} SELECT meter_id, time FROM events r WHERE {eventFilter}) r WHERE {keyFilter} | ` +
		`SELECT m.meter_id, s.* FROM meters m {joinType} (SELECT meter_id, {simpleAggregate} AS x, coalesce(max(pulses), 0) AS y FROM readings r WHERE {filter} GROUP BY 1) s ON s.meter_id = m.meter_id WHERE {meterFilter} | ` +
		`SELECT count(*), sum(kwh) FROM (SELECT * FROM readings r WHERE {filter} ORDER BY {keyOrder} LIMIT 40) r WHERE {filter}`,

	// query does not use lookupQuery, whose joins the fallback plans read by key and keep in order.
	"lookupQuery": `SELECT a.*, b.* FROM {lookupJoin} ORDER BY {lookupKey} {direction}, 1, 2, 3, 4, 5, 6 {limit} | SELECT a.*, b.* FROM {lookupJoin} WHERE {lookupFilter} | ` +
		`SELECT a.*, b.* FROM {lookupJoin} WHERE {lookupFilter} ORDER BY {lookupKey}, a.t {direction}, 1, 2, 3, 4, 5, 6 | SELECT {lookupKey} FROM {lookupJoin} ORDER BY 1 {direction} {limit} | ` +
		`SELECT {lookupKey}, count(*), max(a.v), count(b.t) FROM {lookupJoin} GROUP BY 1 ORDER BY 1 {direction} | SELECT {lookupKey}, b.v, count(*), min(a.t) FROM {lookupJoin} GROUP BY 1, 2 | ` +
		`SELECT DISTINCT ON (1) {lookupKey}, a.t, b.t FROM {lookupJoin} ORDER BY 1, 2 {direction}, 3 {direction} | ` +
		`SELECT a.*, b.*, count(a.v) OVER (PARTITION BY {lookupKey}), rank() OVER (PARTITION BY {lookupKey} ORDER BY a.t {direction}) FROM {lookupJoin} | ` +
		`SELECT a.*, b.*, count(*) OVER (PARTITION BY {lookupKey}) FROM {lookupJoin} ORDER BY {lookupKey} {direction}, 1, 2, 3, 4, 5, 6 | ` +
		`SELECT {lookupKey}, count(*), count(c.t), max(b.v) FROM {lookupJoin} {joinType} {lookupSmall} c ON c.k = {lookupKey} GROUP BY 1 ORDER BY 1 | ` +
		`SELECT a.*, b.*, c.k FROM {lookupJoin} {joinType} {lookupSmall} c ON c.k = {lookupKey} ORDER BY {lookupKey}, 1, 2, 3, 4, 5, 6, 7 | ` +
		`SELECT * FROM {lookupSource} a WHERE {membership} | SELECT k, count(*) FROM {lookupSource} a WHERE {membership} AND (v > 3 AND {membership}) GROUP BY 1 ORDER BY 1 {direction}`,
	"membership": `k IN (SELECT k FROM {lookupSource} b) | (k, t) IN (SELECT k, {extreme}(t) FROM {lookupSource} b GROUP BY 1) | (v, k) = ANY (SELECT v, k FROM {lookupSource} b) | v {not} IN (SELECT v FROM {lookupSmall} b) | ` +
		`k IN (SELECT b.k FROM {lookupSmall} b WHERE b.v > a.v) | k IN (SELECT v / 2.0 FROM {lookupSource} b) | 3 IN (SELECT k FROM {lookupSource} b) | k::float8 IN (SELECT 1 + v * 1e-30 FROM {lookupSource} b)`,
	"lookupJoin":   `{lookupSource} a {joinType} {lookupSmall} b ON {lookupOn} | {lookupSmall} a {joinType} {lookupSource} b ON {lookupOn} | {lookupSource} a {joinType} {lookupSource} b ON a.t = b.t AND a.k = b.k`,
	"lookupOn":     `a.k = b.k | a.k = b.k | b.k = a.k AND {lookupFilter} | a.k = b.k AND a.t <= b.t | a.v = b.k | a.v % 2 = b.v % 2 AND a.k = b.k`,
	"lookupFilter": `true | a.v > 5 | b.v > 5 | a.k <> 3 | b.k IS NULL | b.k > 2`,
	"lookupKey":    `a.k | b.k`,
	"lookupSource": `{lookupSmall} | (SELECT meter_id AS k, time AS t, pulses AS v FROM readings r WHERE {lookupRows}) | (SELECT meter_id AS k, time AS t, pulses AS v FROM readings r WHERE {lookupRows}) | ` +
		`(SELECT meter_id AS k, time AS t, lag(pulses) OVER (PARTITION BY meter_id ORDER BY time {direction}) AS v FROM readings r WHERE {lookupRows}) | ` +
		`(SELECT meter_id AS k, time AS t, pulses + 1 AS v FROM readings r WHERE {lookupRows} ORDER BY 1 {direction}) | (SELECT meter_id AS k, time AS t, 1 AS v FROM events WHERE kind = 'sag')`,
	"lookupSmall": `(SELECT meter_id AS k, installed AS t, feeder_id AS v FROM meters m WHERE {meterFilter}) | (SELECT meter_id AS k, installed AS t, feeder_id AS v FROM meters) | ` +
		`(SELECT meter_id AS k, {extreme}(time) AS t, count(*) AS v FROM readings r WHERE {lookupRows} GROUP BY 1) | (SELECT meter_id AS k, {extreme}(time) AS t, 7 AS v FROM readings GROUP BY 1) | ` +
		`(SELECT DISTINCT ON (meter_id) meter_id AS k, time AS t, pulses AS v FROM readings r WHERE {lookupRows} ORDER BY meter_id {direction}, time {direction}) | ` +
		`(SELECT feeder_id AS k, NULL::timestamptz AS t, feeder_id AS v FROM feeders)`,
	"lookupRows": `r.pulses > 30 | r.pulses = 7 | r.time > '2027-01-01 18:00Z' | r.meter_id {inequality} {meter} AND r.pulses < 0`,
	"join": `readings r {joinType} meters m ON r.meter_id = m.meter_id | meters m {joinType} readings r ON m.meter_id = r.meter_id AND {joinFilter} | readings r JOIN meters m USING (meter_id) | ` +
		`readings r JOIN meters m USING (meter_id) | readings r {joinType} meters m ON r.pulses = m.feeder_id | readings r {joinType} meters m ON r.meter_id = m.feeder_id AND {meterFilter} | ` +
		`meters m LEFT JOIN readings r ON r.meter_id = m.meter_id AND r.time > m.installed`,
	"joinType": `JOIN | JOIN | LEFT JOIN | LEFT JOIN | RIGHT JOIN | FULL JOIN`, "lateralType": `JOIN | LEFT JOIN`,
	"eventJoin":     `true | e.time = r.time | e.kind = 'outage' | e.time < r.time`,
	"joinFilter":    `{filter} | {meterFilter} | {meterFilter} AND {filter} | ({meterFilter} OR {filter})`,
	"meterFilter":   `true | m.feeder_id = 7 | m.feeder_id IS {not} NULL | m.rate > 1 | m.meter_id {comparison} {meter} | m.serial LIKE '%7%' | m.meter_id IN (1, 12, 42) | m.meter_id IN (1, 2, 4) | m.meter_id < 5`,
	"exists":        `{not} EXISTS (SELECT 1 FROM readings r WHERE r.meter_id = m.{meterColumn} AND {filter}) | {not} EXISTS (SELECT FROM feeders f WHERE m.feeder_id = f.feeder_id AND f.name <> 'north')`,
	"readingColumn": `meter_id | meter_id | pulses`,
	"meterColumn":   `meter_id | feeder_id | rate`,
	"joinKey":       `m.feeder_id | m.serial | m.meter_id | r.meter_id | m.rate | {key} | m.feeder_id + r.pulses`,
	"joinAggregate": `count(*) | count(m.rate) | sum(r.kwh * m.rate) | max(m.serial) | count(DISTINCT m.feeder_id) | sum(r.kwh) FILTER (WHERE {meterFilter}) | count(*) FILTER (WHERE {joinFilter}) | sum(m.rate) | ` +
		`sum(m.rate) FILTER (WHERE {filter}) | sum(CASE WHEN r.quality IS NULL THEN m.rate ELSE r.kwh END) | sum(coalesce(r.pulses, 7)) | count(coalesce(r.quality, m.serial)) | sum(r.kwh * CASE WHEN {keyFilter} THEN m.rate ELSE 0.2 END)`,
	"eventFilter": `true | r.kind {comparison} {kind} | r.kind IN ({kind}, {kind}) AND {keyFilter} | {keyFilter} | r.kind = {kind} AND r.meter_id = {meter} | r.note {not} LIKE {pattern}`,
	"kind":        `'out' | 'outage' | 'out of range' | 'sag' | 'o' | 'out#1' | ''`,
	"keyOrder":    `meter_id, time | meter_id DESC, time DESC | meter_id, time DESC | time {direction}, meter_id`,
	"column":      `r.kwh | r.kwh | r.volts | r.quality | r.pulses | r.is_valid | r.time | r.meter_id`,
	"formula0":    `r.kwh | r.kwh | r.pulses::numeric | (r.kwh * r.pulses) | (r.kwh * {numeric0})`,
	"formula":     `{formula0} | ({formula} + {formula0}) | ({numeric0} - {formula}) | ({formula} * {formula0}) | round({formula}, {small}) | trunc({formula}, 1) | floor({formula}) | ceil({formula})`,
	"direction":   `ASC | DESC | ASC | DESC | NULLS FIRST | DESC NULLS LAST`,
	"limit":       ` |  | LIMIT 1 | LIMIT 7 | LIMIT 5 OFFSET 3 | OFFSET 2 | LIMIT 150`,
	"not":         ` | NOT`, "all": ` | ALL`, "extreme": `min | max`, "comparison": `= | <> | < | <= | > | >=`, "inequality": `< | <= | > | >=`,
	"having": `count(*) > 1 | sum(r.kwh) > 2 | min(r.volts) IS NOT NULL | true`,
	"meter":  `1 | 2 | 3 | 4 | 10 | 11 | 42 | 100 | 101 | '42'`, "meterBound": `{meter} | {meter} | 12 | -1 | 3.5 | 4.0 | 10000000000 | NULL`,

	"filter":    `{filter0} | {filter0} | {keyFilter} | {keyFilter} AND {filter} | ({filter} OR {filter}) | NOT ({filter}) | {bool} | {formula} {inequality} {numeric0}`,
	"filter0":   `true | r.kwh {inequality} {numeric0} | r.quality {comparison} 'E' | r.is_valid | r.volts {inequality} 230 | r.pulses {not} IN (1, 2, {int0}) | r.kwh IS {not} NULL | {keyFilter0}`,
	"keyFilter": `{keyFilter0} | {keyFilter0} | {keyFilter0} AND {keyFilter0} | ({keyFilter0} OR {keyFilter0})`,
	"keyFilter0": `r.meter_id {comparison} {meterBound} | r.meter_id {not} IN ({meter}, {meterBound}, {meter}) | r.time {inequality} {instant} | {instant} {inequality} r.time | ` +
		`r.time {not} BETWEEN '2026-03-29' AND {instant} | {bucket} {comparison} {instant} | {date0} {comparison} {dateLiteral} | extract({field} FROM {moment}) {inequality} {small} | ` +
		`r.meter_id = ANY ('{1,42,7}')`,
	"instant": `'2026-03-29' | '2026-03-29 02:30' | '2026-10-25 02:30' | '2026-10-25 00:00' | '2026-10-25T01:00:00Z' | '2026-10-25 01:00:00.5+00' | '2027-01-01' | date '2026-10-26' | ` +
		`timestamp '2026-10-25 03:00' | timestamptz '2026-10-25 12:00+02' - interval '1 day' | '1960-01-01' | '2400-01-01'`,
	"dateLiteral": `'2026-03-29' | '2026-10-25' | date '2026-10-25' + 1 | '2027-01-01'`,
	"zone":        `'UTC' | 'Europe/Berlin' | 'Europe/Berlin' | 'Asia/Kathmandu' | 'America/Havana' | 'Atlantic/Azores' | 'UTC+3' | '-05:30'`,
	"unit":        `'minute' | 'hour' | 'hour' | 'day' | 'day' | 'week' | 'month' | 'quarter' | 'YEAR' | 'second'`,
	"field":       `hour | hour | minute | day | dow | isodow | doy | week | month | quarter | year | isoyear | epoch | second | milliseconds`,
	"moment":      `r.time | r.time AT TIME ZONE {zone} | r.time::timestamp`,
	"bucket": `date_trunc({unit}, {moment}) | date_trunc({unit}, r.time, {zone}) | date_bin({stride}, {moment}, '2026-03-01 00:10') | (r.time AT TIME ZONE {zone}) | ` +
		`date_bin({stride}, r.time, timestamptz '2030-01-01 00:00:00.5+00')`,
	"stride": `'15 minutes' | '1 hour' | '1 day' | '100 min' | '7 days'`,
	"key": `r.meter_id | r.time | r.quality | r.is_valid | r.pulses | r.kwh | r.volts | {bucket} | {bucket} | {date0} | extract({field} FROM {moment}) | date_part('hour', {moment}) | ` +
		`extract(hour FROM r.time)::int / 6 | floor(extract(epoch FROM r.time) / 900) * 900 | r.kwh::text | r.meter_id % 2 | {exact} | round({formula}) | ({formula})::text`,
	"exact": `{int} + 0 | round({numeric}, 4) | {text} || '' | ({bool}) IS TRUE | {timestamptz} + interval '0' | {date} + 0`,

	"simpleAggregate": `{simpleCall} | {simpleCall} | {simpleCall} FILTER (WHERE {filter})`,
	"simpleCall": `count(*) | count(r.kwh) | count(r.time) | sum(r.kwh) | sum(r.pulses) | sum(r.volts) | avg(r.kwh) | avg(r.pulses) | avg(r.volts) | {extreme}(r.kwh) | {extreme}(r.volts) | {extreme}(r.quality) | {extreme}(r.time) | sum(r.meter_id) | ` +
		`sum({formula}) | avg({formula}) | count({formula}) | round({extreme}({formula}), 9)`,
	"aggregate": `{simpleAggregate} | {simpleAggregate} | {simpleAggregate} | {simpleAggregate} | count(DISTINCT {key}) | sum(DISTINCT r.kwh) | sum({numeric}) | avg({int}) | {extreme}(({text})::text) | {extreme}({bucket}) | ` +
		`bool_and({bool}) | bool_or(r.is_valid) | stddev({numeric}) | var_pop(r.pulses) | variance(r.kwh) | string_agg(r.quality, ',' ORDER BY r.time, r.meter_id) | array_agg(DISTINCT r.pulses) | ` +
		`percentile_cont({fraction}) WITHIN GROUP (ORDER BY r.kwh {direction}) | percentile_disc({fraction}) WITHIN GROUP (ORDER BY r.time) | mode() WITHIN GROUP (ORDER BY r.quality) | avg(r.time - '2026-01-01') | ` +
		`sum(CASE WHEN {filter} THEN r.kwh ELSE 0 END) | sum(CASE WHEN {filter} THEN r.pulses END) | sum(CASE WHEN {filter} THEN 1 ELSE 0 END) | count(CASE WHEN {filter} THEN 1 END) | ` +
		`sum(r.kwh * CASE WHEN {keyFilter} THEN 0.30 ELSE 0.2 END) | sum(CASE WHEN {keyFilter} THEN {numeric0} * r.kwh ELSE {small} END) FILTER (WHERE {filter}) | sum({small}) FILTER (WHERE {filter}) | ` +
		`sum(CASE WHEN {keyFilter} THEN {numeric0} WHEN {filter0} THEN {int0} END * {numeric0}) FILTER (WHERE {filter0}) | sum(CASE WHEN {keyFilter0} THEN NULL WHEN {keyFilter0} THEN r.kwh ELSE r.pulses END)`,
	"fraction": `0 | 0.5 | 0.95 | 0.333 | 1`,
	"window": `{ranking} OVER ({partition} ORDER BY {exact} {direction}) | {positional} OVER ({partition} ORDER BY time {direction}, meter_id {rowFrame}) | ` +
		`{simpleAggregate} OVER ({partition} ORDER BY time, meter_id {rowFrame}) | {simpleAggregate} OVER ({partition}) | {simpleAggregate} OVER ({partition} ORDER BY {rangeFrame})`,
	"meterWindow": `rank() OVER (PARTITION BY r.meter_id ORDER BY {column} {direction}) | sum(r.pulses) OVER (PARTITION BY {date0}, r.meter_id) | count(r.kwh) OVER (PARTITION BY r.meter_id ORDER BY r.time) | ` +
		`rank() OVER (PARTITION BY r.quality ORDER BY r.time)`,
	"meterSource": `readings r | {join} | readings r {joinType} meters m ON m.feeder_id = r.meter_id % 5`,
	"keyList":     `{keyTerm} OR {keyTerm} | ({keyTerm} OR {keyTerm} OR {keyTerm}) AND {filter} | ({keyTerm} OR {keyTerm}) AND ({keyTerm} OR {keyTerm}) | (r.meter_id, r.time) {inequality} ({meter}, {instant})`,
	"keyTerm": `r.meter_id {comparison} {meterBound} | r.meter_id BETWEEN {meter} AND {meterBound} | r.meter_id = {meter} AND {filter} | r.meter_id IN ({meter}, {meter}) AND r.time {inequality} {instant} | ` +
		`r.meter_id = {meter} AND length(r.quality) = 1 | r.meter_id < 11 AND (r.meter_id = {meter} OR r.meter_id > {meterBound})`,
	"ranking":    `rank() | dense_rank() | percent_rank() | cume_dist()`,
	"positional": `row_number() | ntile(7) | lag(kwh) | lead(time, 2) | lag(pulses, -1, 0) | lag(kwh, 1, 0) | first_value(kwh) | last_value(quality) | nth_value(volts, 2)`,
	"partition":  ` | PARTITION BY meter_id | PARTITION BY quality, meter_id | PARTITION BY {date0}`,
	"rowFrame":   ` | ROWS 3 PRECEDING | ROWS BETWEEN 1 PRECEDING AND 2 FOLLOWING | ROWS BETWEEN 3 PRECEDING AND 1 PRECEDING | ROWS BETWEEN 2 FOLLOWING AND 9 FOLLOWING | ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING`,
	"rangeFrame": `pulses | pulses {direction} RANGE BETWEEN 2 PRECEDING AND 1 FOLLOWING | time {direction} RANGE '2 hours' PRECEDING | time {direction} RANGE BETWEEN '1 day' PRECEDING AND '1 day -20 hours' FOLLOWING | kwh {direction} RANGE BETWEEN 0.5 FOLLOWING AND 1 FOLLOWING`,

	"any":   `{int} | {numeric} | {float} | {text} | {bool} | {timestamptz} | {timestamp} | {date} | {interval}`,
	"small": `0 | 1 | 2 | 3 | 7 | (-1) | (-2) | 12`,
	"int0":  `r.pulses | r.meter_id | {small} | {small} | 5::smallint | NULL::int`,
	"int": `{int0} | ({int} + {int}) | ({int} - {int}) | ({int} * {small}) | ({int} / 3) | ({int} % 4) | abs({int}) | ({numeric})::bigint | ({float})::bigint | length({text}) | strpos({text}, {text0}) | ` +
		`({date} - {date}) | coalesce({int}, {int}) | nullif({int}, {int}) | greatest({int}, {int}) | CASE {int} WHEN 1 THEN {int} WHEN 2 THEN 0 END | ({bool})::int | (- {int})`,
	"numeric0": `r.kwh | r.kwh | 0.5 | 1.250 | 10.0 | (-0.007) | 1e3 | 2`,
	"numeric": `{numeric0} | ({numeric} + {numeric}) | ({numeric} - {int}) | ({numeric} * {numeric0}) | ({numeric} / 7.0) | ({numeric} / (abs({numeric}) + 0.0001)) | ({numeric} % 0.3) | round({numeric}, {small}) | ` +
		`trunc({numeric} + 0.0, {small}) | floor({numeric} + 0.0) | ceil({numeric} + 0.0) | sqrt(abs({numeric} + 0.0)) | ({float})::numeric | ({numeric})::numeric(30,2) | extract({field} FROM {timestamptz}) | ` +
		`extract(epoch FROM {interval}) | extract(day FROM {interval}) | CASE WHEN {bool} THEN {numeric} ELSE {int} END | coalesce({numeric}, 0) | sign({numeric} + 0.0) | least({numeric}, 1.00001)`,
	"float0": `r.volts | 0.1::float8 | 3::float8`,
	"float": `{float0} | ({float} + {numeric}) | ({float} - {float}) | ({float} * {int}) | ({float} / 7) | round({float}) | floor({int}) | sqrt(abs({float})) | ({numeric})::float8 | ({float0} ^ 2) | ` +
		`date_part('epoch', {timestamptz}) | date_part('second', {timestamp}) | date_part('epoch', {interval}) | date_part('milliseconds', {interval})`,
	"text0": `r.quality | 'abc'::text | 'Ab Äö'::text | ' a,b '::varchar | ''::text | NULL::text`,
	"text": `{text0} | ({text} || {any}) | ({any})::text | upper({text}) | lower({text}) | substr({text}, {small}) | substring({text} FROM {small} FOR 2) | left({text}, {small}) | right({text}, {small}) | ` +
		`trim({text}) | replace({text}, 'a', 'xy') | split_part({text}, '0', -2) | split_part({text}, ' ', 2) | lpad({text}, {small}, 'xy') | rpad({text}, 4) | concat({any}, {any}) | concat_ws('-', {any}, {text}) | ` +
		`to_char({timestamptz}, 'YYYY-MM-DD"T"HH24:MI:SS.MS Dy IW Q') | coalesce({text}, 'none') | nullif({text}, 'A')`,
	"pattern": `'%' | 'a%' | '%_b%' | '_' | '%\%%' | '%0_' | '%\\%' | ''`,
	"bool0":   `r.is_valid | true | NULL::boolean`,
	"bool": `{bool0} | ({int} {comparison} {numeric}) | ({float} {comparison} {numeric}) | ({text} {comparison} {text}) | ({timestamptz} {comparison} {timestamp}) | ({date} {comparison} {timestamptz}) | ({interval} {comparison} {interval}) | ` +
		`({bool} AND {bool}) | ({bool} OR {bool}) | (NOT {bool}) | ({any} IS {not} NULL) | ({bool} IS {not} FALSE) | ({int} IS {not} DISTINCT FROM {int}) | ({int} {not} IN ({int}, {small}, {numeric0})) | ` +
		`({numeric} {not} BETWEEN {int} AND {numeric}) | ({text} {not} LIKE {pattern}) | ({text} ILIKE {pattern}) | ({text} ~ '^[a-z]+|\d$') | ({int} {comparison} ALL (ARRAY[{int}, 2]))`,
	"timestamptz0": `r.time | r.time | timestamptz '2026-01-31 23:30:00.123456+01' | timestamptz '1999-12-31 02:30'`,
	"timestamptz": `{timestamptz0} | ({timestamptz} + {interval}) | ({timestamptz} - {interval}) | date_trunc({unit}, {timestamptz}) | date_trunc({unit}, {timestamptz}, {zone}) | ({timestamp} AT TIME ZONE {zone}) | ` +
		`date_bin({stride}, {timestamptz}, '1990-01-01') | ({date})::timestamptz | ({timestamp})::timestamptz | to_timestamp({float0} * 7777777.7)`,
	"timestamp0": `(r.time AT TIME ZONE 'UTC') | timestamp '2026-03-29 02:30' | timestamp '2026-11-01 00:30:59.999'`,
	"timestamp":  `{timestamp0} | ({timestamptz} AT TIME ZONE {zone}) | ({timestamp} + {interval}) | ({date} - {interval}) | date_trunc({unit}, {timestamp}) | ({timestamptz})::timestamp | ({date} + ({timestamptz})::time)`,
	"date0":      `r.time::date | date(r.time) | (r.time AT TIME ZONE {zone})::date`,
	"date":       `{date0} | ({timestamptz})::date | ({date} + {small}) | date '2024-02-29'`,
	"interval0":  `interval '1 day' | interval '1 month' | interval '-90 minutes' | interval '1.5 weeks 0.25 hours' | interval '1 year -2 mons 3 days -04:05:06.7' | interval '24' hour | interval '0.7 months ago'`,
	"interval":   `{interval0} | ({timestamptz} - {timestamptz}) | ({interval} + {interval}) | ({interval0} * {numeric0}) | ({interval} / 7) | (- {interval}) | ({int0} * {interval0})`,

	"Any":      `{Int} | {Numeric} | {Float} | ({text})::int | ({text})::numeric | ({text})::boolean | ({Numeric})::numeric(5,2) | ({Float})::int | ({Int})::smallint | {interval} / {int} | substr({text}, 1, {small})`,
	"Int0":     `{int0} | 2147483647 | (-2147483648) | 9223372036854775807 | (-9223372036854775808) | 32767::smallint | 3037000500`,
	"Int":      `{Int0} | ({Int} {operator} {Int}) | ({Int} % {Int}) | (- {Int}) | abs({Int})`,
	"Numeric0": `{numeric0} | {Int0}::numeric | 123456789012345678901234567890.123456789 | 0.000000000000000000001 | 9999.99995 | 10000 | 0.0`,
	"Numeric":  `{Numeric0} | ({Numeric} {operator} {Numeric}) | ({Numeric} % {Numeric}) | sqrt({Numeric} + 0.0) | round({Numeric}, {small}) | div({Numeric}, {Numeric})`,
	"Float0":   `{float0} | 1e308::float8 | 1e-308::float8 | 'NaN'::float8 | '-Infinity'::float8 | 0::float8 | 1e15::float8`,
	"Float":    `{Float0} | ({Float} {operator} {Float}) | sqrt({Float}) | ceil({Float}) | sign({Float}) | (- {Float}) | greatest({Float}, {Float})`,
	"operator": `+ | - | * | /`,
}

var symbolPattern = regexp.MustCompile(`\{[a-zA-Z]+0?\}`)

type queryGenerator struct{ random *rand.Rand }

func newQueryGenerator(seed uint64) queryGenerator {
	return queryGenerator{rand.New(rand.NewPCG(seed, 2))}
}

func (g queryGenerator) generateQuery() string { return g.expandSymbol("query", 4+g.random.IntN(3)) }

func (g queryGenerator) expandSymbol(symbol string, depth int) string {
	if depth <= 0 && queryGrammar[symbol+"0"] != "" {
		symbol += "0"
	}
	if queryGrammar[symbol] == "" {
		panic("the grammar has no symbol " + symbol)
	}
	return symbolPattern.ReplaceAllStringFunc(pickItem(g.random, strings.Split(queryGrammar[symbol], " | ")...), func(reference string) string {
		return g.expandSymbol(strings.Trim(reference, "{}"), depth-1)
	})
}
