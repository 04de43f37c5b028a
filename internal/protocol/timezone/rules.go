package timezone

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"strings"
	"time"
)

const (
	// From 2100 on, every zone has only yearly rules, and so repeats with the calendar's cycle of 400 years.
	cycleStartSeconds, cycleSeconds = 4102444800, 146097 * 86400
	// firstSeconds is in the year 0, before every transition.
	firstSeconds = -62167219200
	// maxTransitionCount is about twice that of any zone.
	maxTransitionCount = 4096
	// RulesSeparator stands between the name and the transitions in Rules.Text. A server of release 0.6.0 refuses that text as
	// the name of a zone, and quotes these words. No file has a name with the last byte.
	RulesSeparator = " needs servers after 0.6.0, which get its rules from the client\x00"
)

// Rules are the UTC offsets of a zone at all times, which need no zone database. They are immutable.
type Rules struct {
	// Text is what ParseRules reads.
	Text string
	// offsets[index] holds from transitions[index-1] until before transitions[index].
	transitions []int64
	offsets     []int32
}

// A ruleStep is the distance from the previous transition, and the offset after it.
type ruleStep struct{ seconds, offset int64 }

// NewRules returns the offsets of location.
func NewRules(location *time.Location) *Rules {
	offset := FindOffset(firstSeconds, location)
	r := &Rules{offsets: []int32{int32(offset)}}
	encoding := binary.AppendVarint([]byte(location.String()+RulesSeparator), offset)
	stepNumbers := map[ruleStep]uint64{}
	// ZoneBounds reports every transition as an end, but also the ends of years, and that of a leap year a day early. Its starts are unreliable.
	for seconds, previous := int64(firstSeconds), int64(firstSeconds); ; {
		_, end := time.Unix(seconds, 0).In(location).ZoneBounds()
		if end.Unix() <= seconds {
			seconds += 86400
		} else {
			seconds = end.Unix()
		}
		if end.IsZero() || seconds >= cycleStartSeconds+cycleSeconds {
			break
		}
		step := ruleStep{seconds - previous, FindOffset(seconds, location)}
		if step.offset == offset {
			continue
		}
		r.transitions, r.offsets, previous, offset = append(r.transitions, seconds), append(r.offsets, int32(step.offset)), seconds, step.offset
		if encoding = binary.AppendUvarint(encoding, stepNumbers[step]); stepNumbers[step] == 0 {
			stepNumbers[step] = uint64(len(stepNumbers) + 1)
			encoding = binary.AppendVarint(binary.AppendVarint(encoding, step.seconds), step.offset)
		}
	}
	switch isFixed := len(r.transitions) == 0; { // Servers of every release read these names without a database.
	case isFixed && offset == 0:
		r.Text = "UTC"
	case isFixed && offset%60 == 0 && offset >= minOffsetSeconds && offset <= maxOffsetSeconds:
		r.Text = FormatOffset(int(offset))
	default:
		r.Text = string(encoding)
	}
	return r
}

var errMalformedRules = errors.New("the rules of a time zone are malformed")

// ParseRules reads a Rules.Text. It also takes a name as for LoadZone, with the rules of this host.
func ParseRules(text string) (*Rules, error) {
	_, encoding, hasRules := strings.Cut(text, RulesSeparator)
	if !hasRules {
		zone, err := LoadZone(text)
		return zone.Rules, err
	}
	reader := strings.NewReader(encoding)
	offset, err := binary.ReadVarint(reader)
	r := &Rules{Text: text, offsets: []int32{int32(offset)}}
	isValid := err == nil && isOffset(offset)
	var steps []ruleStep
	for seconds := int64(firstSeconds); isValid && reader.Len() > 0; {
		number, err := binary.ReadUvarint(reader)
		if err == nil && number == 0 {
			distance, _ := binary.ReadVarint(reader) // It is 0 after an error.
			offset, err = binary.ReadVarint(reader)
			steps = append(steps, ruleStep{distance, offset})
			number = uint64(len(steps))
		}
		if err != nil || number > uint64(len(steps)) {
			return nil, errMalformedRules
		}
		step := steps[number-1]
		isValid = step.seconds > 0 && step.seconds < cycleStartSeconds+cycleSeconds-seconds && isOffset(step.offset) && len(r.transitions) < maxTransitionCount
		seconds += step.seconds
		r.transitions, r.offsets = append(r.transitions, seconds), append(r.offsets, int32(step.offset))
	}
	if !isValid {
		return nil, errMalformedRules
	}
	return r, nil
}

func isOffset(seconds int64) bool { return seconds > -86400 && seconds < 86400 }

// FindSpan returns the UTC offset at a time, and the times from start until before end that surely have it too.
// Without a transition, they are the limits of an int64.
func (r *Rules) FindSpan(unixSeconds int64) (offset, start, end int64) {
	var shift int64
	isCyclic := len(r.transitions) > 0 && r.transitions[len(r.transitions)-1] >= cycleStartSeconds
	if isCyclic && unixSeconds >= cycleStartSeconds {
		shift = (unixSeconds - cycleStartSeconds) / cycleSeconds * cycleSeconds
	}
	index, _ := slices.BinarySearch(r.transitions, unixSeconds-shift+1)
	if start, end = math.MinInt64, math.MaxInt64; index > 0 {
		start = r.transitions[index-1] + shift
	}
	if shift > 0 {
		start = max(start, cycleStartSeconds+shift)
	}
	if index < len(r.transitions) {
		end = r.transitions[index] + shift
	} else if isCyclic {
		end = cycleStartSeconds + cycleSeconds + shift
	}
	return int64(r.offsets[index]), start, end
}

// FindOffset is the function FindOffset for r.
func (r *Rules) FindOffset(unixSeconds int64) int64 {
	offset, _, _ := r.FindSpan(unixSeconds)
	return offset
}

// FindLocalOffset is the function FindLocalOffset for r.
func (r *Rules) FindLocalOffset(localSeconds int64) int64 {
	return chooseLocalOffset(localSeconds, r.FindOffset)
}
