package mutants_test

func init() { mutants = append(mutants, snapshotMutants...) }

var snapshotMutants = []mutant{
	{
		"a snapshot holds writes until every owner does",
		"server/snapshot_cut.go", "visitCuts(c.cuts, (*region.Cut).PauseWrites)", "",
		"coordinator", "SnapshotIsOneInstant",
	},
	{
		"the files of a snapshot are not collected",
		"coordinator/tracker.go", "manifests = append(manifests, c.Parts[partID].Manifest)", "_ = partID",
		"coordinator", "SnapshotOutlivesItsTable",
	},
	{
		"the files of a snapshot are repaired",
		"server/incarnation.go", "n.partRepairer.repairer.Run(n.ctx)", "",
		"coordinator", "SnapshotSurvivesTheLoss",
	},
	{
		"a server with files of a snapshot is not removed",
		"coordinator/drain.go", "&& len(c.partsByHolder[serverID]) == 0", "",
		"coordinator", "RemovalWaitsForTheRepairOfSnapshots",
	},
	{
		"a snapshot part is copied only from the current manifest",
		"cluster/metastore/snapshots.go", "RequireRevision(FormatKey(manifestPrefix, region.Route.RegionId), region.ManifestRevision)", "RequireSnapshot(snapshot)",
		"coordinator", "PartIsNotCreatedFromAnOutdatedManifest",
	},
	{
		"an earlier attempt of a snapshot stores no part",
		"cluster/metastore/snapshots.go", "RequireSnapshot(snapshot), RequireRevision(firstKey, 0)", "RequireRevision(firstKey, 0)",
		"coordinator", "NextLeaderRepeatsAnInterruptedCut",
	},
	{
		"a snapshot has the parts of one attempt",
		"coordinator/snapshot_cut.go", "a.deleteParts(ctx, snapshot)", "a.tracker.mirror.Sync(ctx)",
		"coordinator", "NextLeaderRepeatsAnInterruptedCut",
	},
	{
		"a range is restored only from a stored snapshot part",
		"server/snapshot_restore.go", "metastore.RequirePart(part)", "[]*metastore.Condition{}...",
		"coordinator", "RestoreFailsIfItsSnapshotIsDroppedFirst",
	},
	{
		"a table is restored only from stored snapshot parts",
		"coordinator/admin_create.go", "metastore.RequirePart(part)", "metastore.RequireTable(table)",
		"coordinator", "RestoreFailsIfItsSnapshotIsDroppedFirst",
	},
	{
		"the range restores of a table run one at a time",
		"coordinator/admin_restore_lock.go", "} else if table == nil {", "} else if true {",
		"coordinator", "RunOneAtATimeAcrossLeaders",
	},
	{
		"a range restore takes no lock that another one renews",
		"coordinator/admin_restore_lock.go", "if owner.Value == 0 || ", "if true || ",
		"coordinator", "RunOneAtATimeAcrossLeaders",
	},
	{
		"a replay trusts no freeze of expiry for a base before cluster version 3",
		"frontend/pointintime/pointintime.go", "MayLackFreezes: !now.FollowsV3(base.Id)", "MayLackFreezes: false",
		"frontend/pointintime", "EarlierReleaseEnded|DatedIntoALaterHoldHasNoExpiredCell",
	},
	{
		"the revision of cluster version 3 outlasts the next finalization",
		"cluster/metastore/v3_revision.go", "_, err = SwapRecord(ctx, s.kv, v3RevisionKey, 0, stored)", "",
		"frontend/pointintime", "OutlastsTheNextFinalization",
	},
	{
		"a retried restore of a snapshot skips the keys that it has replaced",
		"storage/region/restore_receipts.go", "return keys.Intersect(replaced), true, nil", "return keys, false, nil",
		"coordinator", "RangeRestoreOutlasts",
	},
	{
		"a range restore reads its rows before any change",
		"coordinator/admin_restore_protection.go", "a.verifyParts(ctx, restore.snapshot, restore.tableID, parts, keys)", "ctx.Err()",
		"coordinator", "RangeRestoreFromADamagedSnapshot",
	},
	{
		"the coordinators record each step of cluster time",
		"cluster/clustertime/steps.go", "k.steps.addStep(newStep(k.current.Load(), next.offset), k.steps.lastPollTime)", "",
		"frontend/pointintime", "EachStepIsRecordedOnce",
	},
	{
		"the clone of a replay expires no cell by the current time",
		"storage/regionclock/clock.go", "table.GetFreezesExpiry()", "false",
		"frontend/pointintime", "AppliesTheTargetsTTL",
	},
	{
		"a prepared region does not start after the loss of a change file",
		"storage/changelog/files.go", "left.GetHasLostFile() == right.GetHasLostFile()", "true",
		"storage/region", "LostAChangeFileAfterOpen",
	},
	{
		"files of a snapshot that precede a schema change are rewritten",
		"storage/region/restore.go", "reference.NewestRequestTime = 0", "reference.PrecedesSchemaChange, source.SchemaChange = false, nil",
		"coordinator", "RestoreKeepsCellsThatASchemaChangeRemovedHidden",
	},
	{
		"a dropped table accepts no write after its snapshot",
		"server/table_changes.go", "o.MarkDropped()", "",
		"coordinator", "UndropRestoresEveryAcknowledgedWrite",
	},
	{
		"a restored region opens at cluster time",
		"coordinator/admin_restore.go", "parts[index].Manifest.AdvanceClock(table.GetRestoreTime(now))", "_ = now",
		"frontend/pointintime", "RestoreDuringAFreezeReturnsNoCell",
	},
	{
		"files that are restored under higher limits are rewritten",
		"storage/region/restore.go", "!isExtension(source.Schema, ingestion.schema)", "false",
		"coordinator", "RangeRestoresUnderRaisedLimits",
	},
	{
		"no range deletion empties a protected table",
		"cluster/protection/protection.go", "leavesRow || err != nil", "leavesRow || err == nil",
		"coordinator", "DeletionProtectionRefusesToEmpty",
	},
	{
		"a refused undrop keeps the snapshot",
		"coordinator/admin_restore.go", "return resolved, a.finalizeOutcome(ctx, request, err)", "return resolved, err",
		"coordinator", "DroppedTablesShareTheirName",
	},
}
