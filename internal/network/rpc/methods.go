package rpc

// Method selects a handler. The numbers are part of the protocol, so a released
// one is never changed or reused. Earlier releases used 64, 65, 80, 81, 82 and 96.
type Method uint8

// The client port of a server. Package clientrpc defines the payloads.
const (
	MethodGet         Method = 1
	MethodMultiGet    Method = 2
	MethodScan        Method = 3
	MethodMutate      Method = 4
	MethodMutateBatch Method = 5
	MethodDeleteRange Method = 6
	MethodExplainGet  Method = 7
	MethodEcho        Method = 8
	MethodProbe       Method = 9
	MethodPinRow      Method = 10
	MethodGetPinned   Method = 11
	MethodUnpinRow    Method = 12
	MethodIngest      Method = 13
	MethodMultiScan   Method = 14
	MethodAggregate   Method = 15
	MethodLoadRoutes  Method = 16
	MethodPollRoutes  Method = 17
	MethodListTables  Method = 18
	MethodWatchServer Method = 19
	MethodAdmin       Method = 20
	MethodGetCounters Method = 21
	MethodSelect      Method = 28
	MethodSampleKeys  Method = 29
	MethodCompactScan Method = 30
	MethodReadChanges Method = 31
)

// Transfers of backup files, also on the client port.
const (
	MethodBeginTransfer    Method = 32
	MethodContinueTransfer Method = 33
)

// Calls to a coordinator, in package noderpc.
const (
	MethodPollCatalog        Method = 40
	MethodListFileReferences Method = 41
	MethodCheckLeader        Method = 42
	MethodLeaderAdmin        Method = 43
	MethodGetCatalogVersion  Method = 44
	MethodListRepairParts    Method = 45
	MethodGetOwnStatus       Method = 47
	MethodMeasureSteps       Method = 63
)

// Calls from the leader to a server, in package noderpc.
const (
	MethodGetServerReport Method = 48
	MethodPrepareRegions  Method = 49
	MethodMoveRegion      Method = 50
	MethodSplitRegion     Method = 51
	MethodCoalesceRegions Method = 52
	MethodMaintainRegions Method = 53
	MethodProbeServer     Method = 57
	MethodCutRegions      Method = 58
	MethodRestoreRange    Method = 59
	MethodCountExpired    Method = 60
	MethodFindRow         Method = 61
)

// Calls from a region's owner to its successor, in package noderpc.
const (
	MethodUpdateStandbys Method = 62
)

// Package metastore.
const (
	MethodTxn      Method = 66
	MethodListPage Method = 67
)

// The start gate, in package etcd.
const (
	MethodGateReport      Method = 87
	MethodGateAdmit       Method = 88
	MethodGatePromote     Method = 89
	MethodGatePromise     Method = 83
	MethodGateExclude     Method = 84
	MethodGetQuorumStatus Method = 85
	MethodDeclareGone     Method = 86
)

// Package lease.
const (
	MethodHeartbeat        Method = 100
	MethodPollSuspects     Method = 97
	MethodConfirmExpiry    Method = 98
	MethodProbeProcess     Method = 99
	MethodReplicaHeartbeat Method = 101
)

// Package clustertime.
const (
	MethodReadClock Method = 108
)

// Package logstore.
const (
	MethodAppendLog  Method = 112
	MethodInspectLog Method = 113
	MethodReadLog    Method = 114
)

// Package filestore.
const (
	MethodFileWriteChunk        Method = 144
	MethodFileReadChunk         Method = 145
	MethodFileCheckCopies       Method = 146
	MethodFileListCommitIntents Method = 147
)

// MethodIdentify is served by both ports; see ExpectedNode.
const MethodIdentify Method = 255
