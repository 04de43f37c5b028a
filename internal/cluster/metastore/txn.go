package metastore

import (
	"fmt"
	"slices"
	"unicode/utf8"

	"google.golang.org/protobuf/proto"
)

// ValidateTxn returns ErrInvalid for a transaction that no KV accepts.
func ValidateTxn(txn *Txn) error {
	keys := slices.Concat(txn.Deletes, txn.Reads)
	for _, condition := range txn.Conditions {
		keys = append(keys, condition.Key)
	}
	written := make(map[string]bool, len(txn.Puts)+len(txn.Deletes))
	for _, key := range txn.Deletes {
		written[key] = true
	}
	for _, put := range txn.Puts {
		if written[put.Key] {
			return fmt.Errorf("key %q is written twice: %w", put.Key, ErrInvalid)
		}
		written[put.Key] = true
		keys = append(keys, put.Key)
	}
	if len(keys) > MaxTxnOperationCount {
		return fmt.Errorf("operationCount=%d, limit %d: %w", len(keys), MaxTxnOperationCount, ErrInvalid)
	}
	for _, key := range keys {
		if key == "" || !utf8.ValidString(key) {
			return fmt.Errorf("key %q is empty or not UTF-8: %w", key, ErrInvalid)
		}
	}
	if size := proto.Size(txn); size > MaxTxnBytes {
		return fmt.Errorf("transaction has %d bytes, limit %d: %w", size, MaxTxnBytes, ErrInvalid)
	}
	return nil
}

// IsSatisfied reports whether condition holds for a key at revision.
func IsSatisfied(condition *Condition, revision int64) bool {
	if condition.AnyRevision {
		return revision != 0
	}
	return revision == condition.Revision
}
