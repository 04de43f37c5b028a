# W2004: days and hours depended on each host's zone data, and on a cached offset

Status: fixed

- **Found by:** a model that tested 0.6.0.
- **Symptom:** With other zone data on the gateway than on the servers, `WHERE extract(hour FROM time) = 12` returned a row of hour 11. On servers without a zone database, readings of November 2022 in `America/Ciudad_Juarez` fell into the wrong day.
- **Cause:** A plan named its zone, and each process read its own database. The servers also cached an offset for the bounds that `Time.ZoneBounds` reports, whose start can precede the zone's last listed transition.
- **Fix:** The client reads a zone once, and sends its transitions with SQL's plans and with `Aggregate`. Servers evaluate only such tables, and build one from their own database for a client that sends a name. The tables use only the ends of `ZoneBounds`.
- **Rejected:** See [the decision](zone-rules.md).
- **Cost:** About 1.3 KB for each zone in each request. Servers of 0.6.0 refuse a zone that has transitions, so such queries from a new gateway or client fail until the servers are upgraded.
- **Test:** `TestServersGetTheRulesOfEachZone`, `TestBoundQueryNeedsNoZoneDatabase`, `TestOffsetDoesNotDependOnTheOrderOfTimes` and `TestRulesHaveTheOffsetsOfEveryZone`.
