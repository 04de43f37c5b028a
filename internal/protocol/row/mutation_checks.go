package row

import (
	"fmt"
)

// Validate checks the mutation against the limits.
func (m *Mutation) Validate() error {
	if err := m.validateCondition(); err != nil {
		return err
	}
	size, err := validateOperations(m.Operations, len(m.Condition.Qualifier)+len(m.Condition.Value))
	if err == nil && len(m.ElseOperations) > 0 {
		size, err = validateOperations(m.ElseOperations, size)
	}
	if err != nil {
		return err
	}
	return validateSize("mutation size in bytes", size, 0, MaxMutationBytes)
}

// validateOperations adds the bytes of operations to size.
func validateOperations(operations []Operation, size int) (int, error) {
	if err := validateSize("operation count", len(operations), 0, MaxOperationCount); err != nil {
		return 0, err
	}
	for index := range operations {
		operation := &operations[index]
		if err := operation.validateFields(); err != nil {
			return 0, fmt.Errorf("operation %d: %w", index, err)
		}
		size += len(operation.Family) + len(operation.Qualifier) + len(operation.Value)
	}
	return size, nil
}

func (m *Mutation) validateCondition() error {
	switch condition := &m.Condition; condition.Kind {
	case ConditionNone:
		if len(m.ElseOperations) > 0 {
			return fmt.Errorf("mutation has else-operations but no condition on the row: %w", ErrInvalid)
		}
		return validateSize("operation count", len(m.Operations), 1, MaxOperationCount)
	case ConditionColumnExists, ConditionValueEquals:
		return validateColumn(condition.Family, condition.Qualifier, condition.Value)
	case ConditionDigestEquals, ConditionSelectionExists, ConditionSelectionAbsent, ConditionAllDigestsEqual:
		parts, err := condition.ListSelectionParts()
		for _, part := range parts {
			selection, err := part.GetSelection()
			if err != nil {
				return err
			}
			if selection.KeysOnly && part.Kind == ConditionDigestEquals {
				return fmt.Errorf("a digest with KeysOnly does not tell a present row from an absent one; upgrade the client to release 0.5.0: %w", ErrInvalid)
			}
		}
		return err
	default:
		return fmt.Errorf("unknown condition kind %d: %w", condition.Kind, ErrInvalid)
	}
}

func (o *Operation) validateFields() error {
	switch {
	case o.Kind < SetCell || o.Kind > AddToCell:
		return fmt.Errorf("unknown operation kind %d: %w", o.Kind, ErrInvalid)
	case o.Kind == DeleteRow:
		return nil
	case o.Timestamp < ServerTimestamp, o.Timestamp == ServerTimestamp && o.Kind == AddToCell:
		return fmt.Errorf("timestamp %d is negative: %w", o.Timestamp, ErrInvalid)
	}
	if err := o.TimeRange.validateBounds(); err != nil {
		return err
	}
	return validateColumn(o.Family, o.Qualifier, o.Value)
}
