# H3110: on very slow coordinator disks, a restart or a failover takes minutes

Status: open. It is the remainder of [H2930](bug-H2930-slow-voter-delays-many-regions.md).

- **Found by:** a model that tried to break the fix of [H2201](bug-H2201-slow-coordinator-disk-stops-failover.md).
- **Symptom:** If every coordinator's disk is slow, their restart took 30 s at 150 ms a flush, and 90 and 92 s at 400 ms. A failover that needs a follower with flushes of 1.5 s took 29 and 98 s in two runs, and had not ended after 120 s in three. In the second, the confirmation of the expiry took 23 s, and the activation 41 s.
- **Cause:** A restart needs about 70 flushes for its seed alone. Each commit and read of a failover waits for two or three flushes of the slow voter.
- **Attempt:** [Fewer syncs and steps](slow-coordinators.md#the-election-timeout) and the fix of H2930 brought a failover at 750 ms under 20 s. The fastest of the disks with a current log [seeds](bug-H2931-slow-seed-blocks-restart.md). Writing the seed with fewer syncs was not tried.
- **Test:** The script `failover/slow-disks-delay-restart`, which is expected to fail.
