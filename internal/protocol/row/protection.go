package row

// ProtectionAttribute is the table attribute under which the coordinator refuses
// to drop the table or one of its families.
const ProtectionAttribute = "bigtable.v1.deletion_protection"
