# PostgreSQL's protocol and catalog in the gateway

## The library

The plan was psql-wire 0.20.0. Its source showed these obstacles, so no version on it was built or measured:

| Need | psql-wire |
| --- | --- |
| No message ends the gateway | `Handshake` calls itself for each GSSENC request, without a bound. Only the execution of a portal recovers from a panic. |
| The caller's certificate decides the rights | No hook receives the connection or its TLS state. It also needs `Certificates`, so it cannot use the `GetCertificate` that follows a renewal. |
| Grafana's health check, `-- ping` | A text without a statement is an error. |
| `SET TIME ZONE` | There is no call to send `ParameterStatus`, from which psycopg takes the zone. |
| A `Bind` of an unknown statement | It closes the connection. |

The port uses the messages of pgx's `pgproto3`, which was already a dependency, and has its own loop. It reads the frames itself, so that it can skip an oversized message and keep the connection. `TestMessagesEqualPostgres` sends the same messages to PostgreSQL and compares every reply.

Values are converted to the binary format directly, because `pgtype` would need a second representation of each type.

## The catalog

One option was to recognize the tools' statements by their text, which changes between their releases. Another was to remove every join with an empty relation before binding; then tools see no primary key, and a wrong column name passes. Instead the statements are bound like any other, on 15 relations with rows and 20 empty ones. That needed three additions to the engine: set-returning functions in a select list, `column[index]`, and a scalar function in `FROM`.

Each tool's output must equal its output on PostgreSQL. Only the statistics of JDBC's `getIndexInfo` are left out, because the catalog has none. Superset shows no primary key, because it converts each list in SQLAlchemy's result to `None`.

## Memory

SQL may borrow half of the 3/4 of a gateway's budget that is for requests, and Bigtable's size classes shrink in proportion. Fixed halves (6a5326f5) caused [B981](bug-B981-idle-sql-port-halves-bigtable-memory.md). The alternative, reservations in Bigtable's size classes, was not built: a sort or a cursor holds its memory for minutes, and would make every Bigtable call of that size wait and fail.

SQL's half covers rows, pages, messages and prepared statements. A client may hold three times what remains free, and the same rule applies to connections. Fixed equal shares would need the number of clients, and would waste memory in the usual case of one.

A request is charged its largest page, and then the page's real size. Without room it asks for 64 KiB, and only for the region that the caller is reading. Reserving for the whole query would take 72 MiB for each aggregate over 32 regions, whose replies are a few kilobytes.

Peak resident memory of a gateway with `--memory-mib 256`, whose callers send `SELECT *` of 2 million rows in 40 regions and read nothing; single runs:

| Callers | Pages not counted (ab3b0656) | Charged on arrival (6a5326f5) | Charged before the request |
| --- | --- | --- | --- |
| 20, one each 0.2 s | 594 MiB | 205 MiB | |
| 20 at once | | 565 to 584 MiB | 213 MiB |
| 200 at once | | 2,575 to 2,734 MiB | 244 MiB |
| 700 at once | | 2,453 MiB | 258 MiB |

With 700, the small pages of the admitted scans overdraw SQL's half, and another client's sort fails until those callers have stalled for 10 s.

A timeout for a stalled reader would end a slow but legitimate export on an idle gateway. Instead a reservation that fails closes a connection that has not read its result for 10 s.

## CPU of a prepared read of one row

The target is 80 µs in the gateway. These figures are from a virtual machine with a load average of 70 to 90, with pgbench as the caller, in six alternating runs.

| µs of gateway CPU | 1 caller | 16 callers | 64 callers |
| --- | --- | --- | --- |
| `net.Conn`'s reads and writes | 202–322 | 70–100 | 47–92 |
| Raw system calls (kept) | 112–220 | 56–107 | 65–90 |
| The same with `GOMAXPROCS=1`, three runs | 82–86 | 49–61 | 51–59 |

The guess that the cost was in the engine was wrong. With one caller, a read caused 6.4 context switches, and the runtime's scheduler and monitor thread took 44% of the samples. Each ordinary system call wakes the monitor thread of an idle process, and `transport.UseRawSyscalls` avoids that. With many callers the process is never idle, and the difference is within the noise.

The remainder with one caller is mostly the thread that the runtime wakes when the reply passes from the client's reader to the connection's goroutine. One processor avoids that, but a query that computes would then delay every read, so the gateway keeps at least four. A Bigtable read by one caller took 238 µs on the same machine. `BenchmarkPreparedRead`, with `GOMAXPROCS=3`, then reported 91–106 µs with one caller and 56–60 µs with 16.
