package client

import (
	"context"
	"fmt"
	"time"

	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// AuditRecord describes an administrative action, or range deletions.
type AuditRecord struct {
	Time time.Time `json:"time"`
	// Caller is ROLE:NAME from the caller's certificate, or "unauthenticated".
	Caller string `json:"caller"`
	// Server is the server that received the request.
	Server    string `json:"server"`
	Operation string `json:"operation"`
	Table     string `json:"table"`
	// Arguments is a description for people, whose format may change.
	Arguments string `json:"arguments"`
	// Outcome is "ok", "refused: " and the reason, "unknown", or "accepted" for range deletions.
	Outcome string `json:"outcome"`
}

// ListAuditRecords returns the audit log, oldest record first.
func (c *Client) ListAuditRecords(ctx context.Context) ([]AuditRecord, error) {
	response, err := callLookup(ctx, c, clientrpc.Admin, &pb.AdminRequest{Operation: &pb.AdminRequest_ListAuditRecords{ListAuditRecords: &pb.Empty{}}})
	if err != nil {
		return nil, fmt.Errorf("list audit records: %w", err)
	}
	records := []AuditRecord{}
	for _, record := range response.AuditRecords {
		records = append(records, AuditRecord{
			time.UnixMicro(record.UnixMicroseconds), record.Caller, record.Server, record.Operation, record.Table, record.Arguments, record.Outcome,
		})
	}
	return records, nil
}
