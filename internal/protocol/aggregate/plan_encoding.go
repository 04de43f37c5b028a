package aggregate

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/protocol/schema"
)

// MaxRangeCount bounds the key ranges of one request.
const MaxRangeCount = 1024

func appendNumbers(buffer []byte, numbers ...int) []byte {
	for _, number := range numbers {
		buffer = binary.AppendUvarint(buffer, uint64(number))
	}
	return buffer
}

func convertFlag(isSet bool) int {
	if isSet {
		return 1
	}
	return 0
}

// Encode returns the plan without its Ranges, which differ between requests.
func (p *Plan) Encode() ([]byte, error) {
	encoding, zones := p.Schema.GetEncoding(), zoneTable{}
	buffer := append(appendNumbers(make([]byte, 0, len(encoding)+128), len(encoding)), encoding...)
	buffer = zones.appendPredicate(p.Skip.Rest.Append(appendNumbers(buffer, p.Skip.PartCount)), p.Filter)
	buffer = appendNumbers(appendNumbers(buffer, convertFlag(p.IsReverse), p.Limit, p.PrefixLimit, p.PrefixPartCount, len(p.Columns)), p.Columns...)
	buffer = appendNumbers(buffer, len(p.GroupKeys))
	for index := range p.GroupKeys {
		buffer = zones.appendOperand(buffer, &p.GroupKeys[index])
	}
	buffer = appendNumbers(buffer, len(p.Aggregates))
	for _, aggregate := range p.Aggregates {
		buffer = zones.appendPredicate(appendNumbers(buffer, int(aggregate.Function), aggregate.Column), aggregate.Filter)
	}
	buffer = appendNumbers(buffer, p.TopRowCount, len(p.SortKeys))
	for _, key := range p.SortKeys {
		buffer = appendNumbers(buffer, key.Column, convertFlag(key.IsDescending), convertFlag(key.AreNullsFirst))
	}
	buffer = appendNumbers(buffer, len(p.Formulas))
	for _, f := range p.Formulas {
		buffer = f.Constant.AppendEncoding(appendNumbers(buffer, int(f.Operator), f.Left, f.Right, f.Scale, int(f.Mode)))
	}
	if buffer = appendNumbers(buffer, convertFlag(p.Query != nil)); p.Query != nil {
		buffer = p.Query.Append(buffer)
	}
	return buffer, checkPlanSize(buffer)
}

func checkPlanSize(encoding []byte) error {
	if len(encoding) > MaxSelectBytes {
		return markInvalid(fmt.Errorf("its constants and terms have %d bytes, expected at most %d", len(encoding), MaxSelectBytes))
	}
	return nil
}

func (zones zoneTable) appendOperand(buffer []byte, o *Operand) []byte {
	if buffer = appendNumbers(buffer, o.Column, int(o.Function), convertFlag(o.IsLocal)); o.isColumn() {
		return buffer
	}
	buffer = row.AppendBytes(row.AppendBytes(buffer, []byte(o.Unit)), []byte(zones.abbreviateZone(o.TimeZone)))
	return binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(o.Stride)), uint64(o.Origin))
}

// appendPredicate starts with the operator plus one, or zero for nil.
func (zones zoneTable) appendPredicate(buffer []byte, p *Predicate) []byte {
	if p == nil {
		return append(buffer, 0)
	}
	if buffer = append(buffer, byte(p.Operator)+1); p.Operator <= OperatorNot {
		buffer = appendNumbers(buffer, len(p.Children))
		for index := range p.Children {
			buffer = zones.appendPredicate(buffer, &p.Children[index])
		}
		return buffer
	}
	buffer = appendNumbers(zones.appendOperand(buffer, &p.Operand), len(p.Values))
	for _, value := range p.Values {
		buffer = value.AppendEncoding(buffer)
	}
	return buffer
}

// planReader keeps the first error, after which every count is zero.
type planReader struct {
	row.Decoder
	termCount, valueCount int
	zones                 zoneTable
	err                   error
}

// readEnum returns an unknown value for one that a byte cannot hold.
func (r *planReader) readEnum() uint8 { return uint8(min(r.ReadUvarint(), 255)) }

func (r *planReader) readInt() int { return int(r.ReadInt64()) }

func (r *planReader) readTermCount() int {
	count := r.ReadCount()
	if r.termCount += count; r.termCount > MaxTermCount {
		r.err = cmp.Or(r.err, errTooManyTerms)
	}
	return count * convertFlag(r.err == nil)
}

// readCountUpTo returns one more for a higher count, which Validate then refuses.
func (r *planReader) readCountUpTo(maxCount int) int { return min(r.ReadCount(), maxCount+1) }

func (r *planReader) readOperand() Operand {
	o := Operand{Column: r.readInt(), Function: TimeFunction(r.readEnum()), IsLocal: r.readInt() != 0}
	if !o.isColumn() {
		o.Unit, o.TimeZone, o.Stride, o.Origin = TimeUnit(r.ReadBytes()), r.zones.expandZone(string(r.ReadBytes())), r.ReadInt64(), r.ReadInt64()
	}
	return o
}

func (r *planReader) readPredicate(depth int) *Predicate {
	tag := r.readEnum()
	if tag == 0 {
		return nil
	}
	p := &Predicate{Operator: Operator(tag - 1)}
	if depth > MaxPredicateDepth {
		r.err = cmp.Or(r.err, errTooDeep)
	}
	if p.Operator <= OperatorNot {
		for range r.readTermCount() {
			p.Children = append(p.Children, *cmp.Or(r.readPredicate(depth+1), &Predicate{}))
		}
		return p
	}
	p.Operand = r.readOperand()
	count := r.ReadCount()
	if r.valueCount += count; r.valueCount > MaxConstantCount {
		r.err = cmp.Or(r.err, fmt.Errorf("it has over %d constants that are not key ranges", MaxConstantCount))
	}
	p.Values = make([]schema.Value, count*convertFlag(r.err == nil))
	for index := range p.Values {
		p.Values[index] = r.readValue()
	}
	return p
}

func (r *planReader) readValue() schema.Value {
	value, isValid := schema.ReadValue(&r.Decoder)
	if !isValid {
		r.err = cmp.Or(r.err, fmt.Errorf("a constant has an unknown type, or over %d digits", schema.MaxNumericDigits))
	}
	return value
}

// DecodePlan returns the valid plan of a result of Encode and a request's ranges. It aliases both.
func DecodePlan(encoding []byte, ranges []row.Range) (*Plan, error) {
	if err := checkPlanSize(encoding); err != nil {
		return nil, err
	}
	p, r := &Plan{Ranges: ranges}, planReader{Decoder: row.NewDecoder(encoding), zones: zoneTable{}}
	p.Schema, r.err = schema.Decode(r.ReadBytes())
	p.Skip, p.Filter = SkipScan{PartCount: r.readInt(), Rest: r.ReadRange()}, r.readPredicate(1)
	p.IsReverse, p.Limit, p.PrefixLimit, p.PrefixPartCount = r.readInt() != 0, r.readInt(), r.readInt(), r.readInt()
	for range r.readTermCount() {
		p.Columns = append(p.Columns, r.readInt())
	}
	for range r.readTermCount() {
		p.GroupKeys = append(p.GroupKeys, r.readOperand())
	}
	for range r.readTermCount() {
		p.Aggregates = append(p.Aggregates, Aggregate{Function: Function(r.readEnum()), Column: r.readInt(), Filter: r.readPredicate(1)})
	}
	p.TopRowCount = r.readInt()
	for range r.readCountUpTo(MaxSortKeyCount) {
		p.SortKeys = append(p.SortKeys, SortKey{Column: r.readInt(), IsDescending: r.readInt() != 0, AreNullsFirst: r.readInt() != 0})
	}
	for range r.readCountUpTo(maxFormulaCount) {
		p.Formulas = append(p.Formulas, Formula{
			Operator: FormulaOperator(r.readEnum()), Left: r.readInt(), Right: r.readInt(), Scale: r.readInt(), Mode: schema.RoundingMode(r.readEnum()), Constant: r.readValue(),
		})
	}
	if r.readInt() != 0 {
		p.Query = ReadQuery(&r.Decoder)
	}
	if err := cmp.Or(r.err, r.Finish("plan"), p.Validate()); err != nil {
		return nil, markInvalid(err)
	}
	return p, markInvalid(p.validateAdditions())
}

// validateAdditions checks the fields that a Select lacks, and what NewPlan establishes.
func (p *Plan) validateAdditions() error {
	partCount := len(p.Schema.KeyParts)
	if p.Skip.PartCount < 0 || p.Skip.PartCount >= partCount || p.Skip.Rest.IsEmpty() || p.PrefixLimit > 0 && p.PrefixPartCount%partCount == 0 {
		return errors.New("a skip scan or a prefix has no keys")
	}
	for index, keys := range p.Ranges {
		if keys.IsEmpty() || keys.Validate() != nil || index > 0 && (len(p.Ranges[index-1].End) == 0 || bytes.Compare(p.Ranges[index-1].End, keys.Start) > 0) {
			return fmt.Errorf("key range %d is empty, too long, or not above the previous one", index)
		}
	}
	if p.Query == nil {
		return p.Skip.Rest.Validate()
	}
	if p.hasGroups() || p.Filter != nil || p.IsReverse || len(p.Columns)+len(p.SortKeys)+len(p.Formulas)+p.Limit+p.PrefixLimit > 0 {
		return errors.New("groups by prefix can have no other terms")
	}
	return cmp.Or(p.Skip.Rest.Validate(), p.Query.Validate())
}

// ReadResult reads the next row or partial group of a page into values, which has its length.
func ReadResult(input []byte, values []schema.Value) (rest []byte, _ error) {
	decoder := row.NewDecoder(input)
	isValid := decoder.ReadUvarint() == uint64(len(values))
	for index := 0; isValid && index < len(values); index++ {
		values[index], isValid = schema.ReadValue(&decoder)
	}
	if !isValid {
		return nil, fmt.Errorf("decode a result of %d values: %w", len(values), row.ErrMalformed)
	}
	return decoder.GetRest("result")
}
