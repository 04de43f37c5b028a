# The client sends a zone's rules

**Decision.** A request carries the UTC offsets of its zone as a table of transitions, in the field that had the zone's name. [The format](../docs/formats/select.md#zone-rules) describes it.

## Problem

One statement converts times in the gateway and on every server. Hosts update their zone data at different times, so one result could mix two calendars ([W2004](bug-W2004-hosts-disagree-on-zones.md)).

## Options

| Option | Finding |
| --- | --- |
| Use only the database in the binary | Releases differ during an upgrade, and a change of a country's rules would need a release. |
| Send a hash, and refuse another one | Small, but a laptop with other zone data than the servers could not query at all. |
| Send the zone's file | Go does not expose the file behind a location, nor its embedded database. |
| Add a field that old servers ignore | They would answer with their own rules, which is the bug. |
| **Send the transitions** | The calendar repeats every 400 years, so those up to 2500 cover all times. Berlin has about 1,060. Numbering the distinct steps between them gives about one byte for each. |

Berlin's rules have 1.3 KB, and the longest of Go's database 1.9 KB. Building them takes 0.5 ms, once for each process. A plan has each zone once, however many terms use it. `UTC` and fixed offsets stay names, which every server reads without a database.

## Measurements

Three servers and a gateway on three shared cores, a million readings, daily sums in `Europe/Berlin` through psql. The three runs of 0.6.0 preceded the others, on a machine with other load, so they show only that no cost stands out.

| Queries | 0.6.0 | With rules |
| --- | --- | --- |
| 3,000 of one meter | 2.19 to 2.44 s | 1.97 to 2.05 s |
| 20 of all meters | 0.41 to 0.44 s | 0.15 to 0.37 s |

Against servers of 0.6.0, the new command's queries in `Europe/Berlin` were refused, and those in `UTC` and `UTC+3` were right. The command of 0.6.0 had the same results from both releases of the servers.
