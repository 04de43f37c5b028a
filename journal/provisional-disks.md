# Provisional disks

## The problem

A server that finds an empty directory cannot tell from its contents a replaced disk from a missing mount. In the first case it must take writes. In the second, whatever it stores vanishes when the mount returns.

Release 0.6.0 had three guards for that question, and testers passed each:

| Guard | What it missed |
| --- | --- |
| [H109](bug-H109-writes-on-wrong-directories.md): a reassigned region needs a confirmed copy of each file | Missing journals ([L2006](bug-L2006-writes-without-journal-mounts.md)) |
| [H119](bug-H119-empty-region-on-wrong-directories.md): a region without files waits for the files of the others | New tables, and final logs ([L2007](bug-L2007-table-created-on-wrong-directories.md)) |
| [L360](bug-L360-journal-without-its-data-directory.md): a used journal refuses an empty data directory | A mount point with an old identity ([L2009](bug-L2009-stale-identity-in-mount-point.md)) |

## The rule

Each of a server's two directories has an id, and its record holds the pair. A registration with another pair is **provisional**. Such a server answers recoveries and reads, but it is no candidate for a region and receives no new data. So no write is acknowledged on its disks, whatever the kind of request.

The leader accepts the disks when both of these hold:

1. Nothing awaits the former disks: each of their files has a confirmed copy, and each log that lists them is recovered.
2. The provisional and the absent servers are on at most two machines. Each later write then has a copy on a disk that is not in doubt.

It never accepts a directory that has [lost its mount](bug-L2362-rolling-restart-without-mounts.md). Otherwise `status` names the servers, and the operator mounts the disks or runs `declare-gone`. [The format](../docs/formats/log.md#disks-and-declarations) has the details. The guard of L360 was deleted, and came back after [L2362](bug-L2362-rolling-restart-without-mounts.md). The other two apply only to [servers of earlier releases](bug-L2360-mixed-releases-without-mounts.md). The probe of [H114](bug-H114-successor-answers-owner-probe.md) stays: it keeps regions from a dead process on any disk.

## Options

| Option | Result |
| --- | --- |
| Refuse an empty directory beside a used one | Not built. It covers no server with one disk, and adds a step to each replacement. |
| Let the server wait before it registers | Not built. A recovery needs the answers of all three servers of a log, also from a new disk. |
| Assign no region while any awaits a disk | Not built. One lost region would stop all failovers, and L2006 awaits nothing. |
| Only keep regions from provisional servers | Not built. With three of four unmounted, the fourth would own all regions and put two copies on them. |
| Count only the provisional servers in rule 2 | Servers that restart together register one by one, so each is accepted before the next appears. It is now a mutant. |
| Accept a disk while its log awaits only another, absent server | Built first. That server then returned on a new disk too, and the log awaited both, while one took writes: 4 of 128 combinations failed. |
| Accept any number of machines in one rack while another serves | Built, because 1 of 240 simulation seeds replaced a rack and then waited. Removed after [L2361](bug-L2361-unmounted-rack-takes-all-copies.md). |

## Costs and limits

- Three machines whose disks are replaced together need `declare-gone`, also if nothing was lost. So does one beside two absent machines, unless those return or their data is repaired.
- A replaced server waits for one round of reports and one check of its files before it gets regions.
- Two machines on wrong directories that lack nothing are accepted, like two replaced disks. If all servers then crash and the mounts return, a log can have one original disk. It waits for `--accept-data-loss`, which loses no row.
- Servers that start on other paths one after the other, or without mounts that no record has, are replacements. If some then return to the former disks, and with the absent ones they are three, the cluster waits, and accepts no loss.
- An older copy of a disk has the same ids, and is noticed only [below its mount](bug-L2780-copy-below-mount.md).
- Under a leader of 0.6.0 or earlier, a server accepts its own disks, and that leader's guards apply. Three servers with only new data disks stay provisional.
