package history

// Row is the state of one row. An absent column is the zero value, so the zero
// Row is an absent row.
type Row struct {
	// Left and Right are in different families and always change together.
	Left  string `json:"left,omitempty"`
	Right string `json:"right,omitempty"`
	// Register, Counter and List share a third family.
	Register string `json:"register,omitempty"`
	Counter  int64  `json:"counter,omitempty"`
	List     string `json:"list,omitempty"`
}

// Action is the type of a mutation.
type Action string

// The actions. Row.ApplyMutation defines them.
const (
	ActionPut            Action = "put"
	ActionReplace        Action = "replace"
	ActionReplaceExpired Action = "replace_expired"
	ActionIncrement      Action = "increment"
	ActionAppend         Action = "append"
	ActionCompareAndSet  Action = "compare_and_set"
	ActionDeleteRow      Action = "delete_row"
	ActionDeleteFamily   Action = "delete_family"
	ActionDeleteRegister Action = "delete_register"
)

// Mutation is a change of one row.
type Mutation struct {
	Action Action `json:"action"`
	// Value is unique within a run.
	Value string `json:"value,omitempty"`
	// Expected is the Register that a compare-and-set requires.
	Expected string `json:"expected,omitempty"`
	// Delta is positive.
	Delta int64 `json:"delta,omitempty"`
	// Timestamp is the client's, or zero for the server's. The load chooses it so that
	// it hides no write, and has expired only with ActionReplaceExpired.
	Timestamp int64 `json:"timestamp,omitempty"`
}

// Result is the reply of a mutation.
type Result struct {
	IsSwapped bool   `json:"swapped,omitempty"`
	Counter   int64  `json:"counter,omitempty"`
	List      string `json:"list,omitempty"`
}

// ApplyMutation is the sequential specification of a row.
func (r Row) ApplyMutation(mutation Mutation) (Row, Result) {
	var result Result
	switch mutation.Action {
	case ActionPut:
		r.Left, r.Right = mutation.Value, mutation.Value
	case ActionReplace:
		r = Row{Left: mutation.Value, Right: mutation.Value, Register: mutation.Value}
	case ActionIncrement:
		r.Counter += mutation.Delta
		result.Counter = r.Counter
	case ActionAppend:
		r.List += mutation.Value
		result.List = r.List
	case ActionCompareAndSet:
		result.IsSwapped = r.Register == mutation.Expected
		if result.IsSwapped {
			r.Register = mutation.Value
		}
	case ActionDeleteRow, ActionReplaceExpired:
		r = Row{}
	case ActionDeleteFamily:
		r = Row{Left: r.Left, Right: r.Right}
	case ActionDeleteRegister:
		r.Register = ""
	}
	return r, result
}
