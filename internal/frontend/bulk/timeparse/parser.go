package timeparse

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/kobalt-grid/regiondb/internal/protocol/timezone"
)

// The values of Options.DateOrder.
const (
	DayFirst   = "dmy"
	MonthFirst = "mdy"
)

// The names of Unix times, in a key template and as Options.Format.
const (
	UnixSeconds      = "unix"
	UnixMilliseconds = "unixms"
)

const compactLayout = "20060102150405"

var (
	errNoLayout = errors.New("is not a valid date with a four-digit year, such as 2024-01-31 14:30:00; --time-format describes another form")

	yearLastPattern   = regexp.MustCompile(`^(\d\d?)[-./](\d\d?)[-./](\d{4})(.*)$`)
	serialDatePattern = regexp.MustCompile(`^\d{5}[.,]\d+$`)
	intervalPattern   = regexp.MustCompile(`^(.+?)(?: to | bis | - | ?– ?)(.+)$|^(.+T.+)/(.+)$`)
	clockPattern      = regexp.MustCompile(`^\d\d?:\d\d(:\d\d)?( [AP]M)?$`)
	// clockPairPattern matches 14:00-15:00, which has the form of a time with an offset.
	clockPairPattern      = regexp.MustCompile(`^(.+[ T]\d\d?:?\d\d) ?-\d\d?:?\d\d$`)
	negativeOffsetPattern = regexp.MustCompile(`-\d\d(:?\d\d)?( UTC)?$`)

	errOffsetOrInterval = errors.New("may end with a UTC offset or with the end of an interval; pass --time-format, " +
		"such as '%Y-%m-%d %H:%M' for the start of an interval or '%Y-%m-%d %H:%M%:z' for an offset")
)

// ContradictionError shows that other times of the file may have been misread.
type ContradictionError struct{ error }

type timeLayout struct {
	layout  string
	hasZone bool
}

// Parser reads the times of one file. It refuses a spelling that has several
// meanings, or that contradicts an earlier one.
type Parser struct {
	isIntervalEnd     bool
	isZoneForced      bool
	location          *time.Location
	dateOrder, format string
	// isZoneAssumed is set if location is UTC by default.
	isZoneAssumed bool
	// pattern is nil, or the compiled form of the only layout.
	pattern pattern
	// layouts has the most recently matched layout first.
	layouts []timeLayout
	// sharesLayouts is set while another parser may read layouts.
	sharesLayouts bool

	// inferredOrder is the order of inferredFrom, the first date that had only one.
	inferredOrder, inferredFrom string
	// possibleDate is the first time of ten digits that is also a valid YYMMDDhhmm. hasUnixSeconds is
	// set once one is not.
	possibleDate   string
	hasUnixSeconds bool
	// changeCount counts the changes of layouts, inferredOrder, possibleDate and hasUnixSeconds.
	changeCount int
	// suffixLocation caches the zone of parseZonedTime.
	suffixLocation *time.Location
}

// Options are the import options that affect times; see bulk.ImportOptions.
type Options struct {
	Format, TimeZone, DateOrder string
	// ShouldForceTimeZone applies TimeZone whatever a column's name says.
	ShouldForceTimeZone bool
	// IsIntervalEnd also reads a local time in the UTC offset that ends at it.
	IsIntervalEnd bool
}

// NewParser validates options.
func NewParser(options Options) (*Parser, error) {
	format, dateOrder := options.Format, options.DateOrder
	if format == "%s" {
		format = UnixSeconds
	}
	if dateOrder != "" && dateOrder != DayFirst && dateOrder != MonthFirst {
		return nil, fmt.Errorf("--date-order is %q, expected %s or %s", dateOrder, DayFirst, MonthFirst)
	}
	location, err := timezone.LoadLocation(options.TimeZone)
	if err != nil {
		return nil, fmt.Errorf("--time-zone: %w", err)
	}
	parser := &Parser{location: location, dateOrder: dateOrder, format: format, isIntervalEnd: options.IsIntervalEnd, isZoneAssumed: options.TimeZone == ""}
	if parser.isZoneForced = options.ShouldForceTimeZone; parser.isZoneForced && parser.isZoneAssumed {
		return nil, errors.New("--force-time-zone requires --time-zone")
	}
	switch format {
	case "":
		parser.layouts, parser.sharesLayouts = getDefaultLayouts(), true
	case UnixSeconds, UnixMilliseconds:
	default:
		hasLiteralUTC, zoneErr := checkLiteralZone(format, location)
		parser.pattern, err = compilePattern(format)
		literalZone, offsetErr := findLiteralOffset(parser.pattern, hasLiteralUTC, location)
		if err := cmp.Or(err, zoneErr, offsetErr, checkDateOrder(parser.pattern, dateOrder)); err != nil {
			return nil, fmt.Errorf("--time-format is %q, %w", format, err)
		}
		parser.layouts, parser.location = []timeLayout{{format, hasLiteralUTC && literalZone == nil}}, cmp.Or(literalZone, location)
	}
	return parser, nil
}

// Clone returns a parser with the same state, for another goroutine.
func (p *Parser) Clone() *Parser {
	p.sharesLayouts = true
	cloned := *p
	return &cloned
}

// GetChangeCount increases whenever a time changes how later ones are read.
func (p *Parser) GetChangeCount() int { return p.changeCount }

// getDefaultLayouts spares each file of a data set the 3,000 concatenations.
var getDefaultLayouts = sync.OnceValue(listTimeLayouts)

func listTimeLayouts() (layouts []timeLayout) {
	addLayouts := func(dateAndClock string) {
		for _, zone := range []string{"", "Z07:00", "Z0700", "Z07", " Z07:00", " Z0700", " Z0700 UTC", " UTC", " GMT", " UTC-07:00", " GMT-07:00", " GMT-0700"} {
			layouts = append(layouts, timeLayout{dateAndClock + zone, zone != ""})
		}
	}
	for _, date := range []string{
		"2006-1-2", "2006/1/2", "2006.1.2", "20060102", "2 Jan 2006", "2-Jan-2006", "2 January 2006", "Jan 2, 2006", "Jan 2 2006", "January 2, 2006",
	} {
		layouts = append(layouts, timeLayout{date, false})
		for _, separator := range []string{"T", " ", ", "} {
			for _, clock := range []string{"15:04:05", "15:04", "3:04:05 PM", "3:04 PM", "3:04:05 pm", "3:04 pm", "3:04PM", "3:04pm"} {
				addLayouts(date + separator + clock)
			}
		}
	}
	for _, compact := range []string{"20060102T150405", "20060102T1504", "20060102 150405", "20060102 1504", compactLayout, "200601021504"} {
		addLayouts(compact)
	}
	return layouts
}

// ParseTime reads a time, or the start of an interval.
func (p *Parser) ParseTime(text string) (Result, error) {
	digitCount := CountLeadingDigits(text)
	if (p.layouts == nil || (p.format == "" && digitCount >= 9)) && strings.HasPrefix(text[digitCount:], ".") {
		return p.parseDigitsWithFraction(text[:digitCount], text[digitCount+1:])
	}
	if p.layouts == nil || (p.format == "" && digitCount == len(text)) {
		return p.parseDigits(text)
	}
	if strings.IndexByte(text, 0xa0) >= 0 || strings.IndexByte(text, 0xaf) >= 0 { // U+00A0 and U+202F end so.
		text = strings.Join(strings.Fields(text), " ")
	}
	if rest, zoneName, found := strings.Cut(text, "["); found && strings.HasSuffix(zoneName, "]") {
		return p.parseZonedTime(rest, strings.TrimSuffix(zoneName, "]"))
	}
	// Intervals go first, because parseDate tries every layout before it fails.
	if len(text) > len(time.DateTime) && (strings.Contains(text, " ") || strings.Contains(text, "/")) {
		if start, err := p.parseIntervalStart(text); !errors.Is(err, errNoLayout) {
			return start, cmp.Or(p.checkReadsStart(), err)
		}
	}
	parsed, err := p.parseDate(text, p.location)
	if errors.Is(err, errNoLayout) {
		parsed, err = p.parseClockPair(text)
	}
	if errors.Is(err, errNoLayout) && serialDatePattern.MatchString(text) {
		err = errors.New("may be a spreadsheet's serial number of days; format the column as a date")
	}
	if p.format != "" && errors.Is(err, errNoLayout) {
		err = fmt.Errorf("is not a valid time of --time-format %q", p.format)
	}
	return parsed, err
}

// parseIntervalStart returns errNoLayout unless text is an interval whose end
// says nothing more about its start, as a zone or "PM" at the end alone would.
func (p *Parser) parseIntervalStart(text string) (Result, error) {
	match := intervalPattern.FindStringSubmatch(text)
	if match == nil {
		return Result{}, errNoLayout
	}
	startText, endText := match[1]+match[3], match[2]+match[4]
	start, err := p.parseDate(startText, p.location)
	if err != nil {
		return start, err
	}
	startLayout := p.layouts[0]
	if clockPattern.MatchString(endText) && strings.Contains(startText, ":") && strings.HasSuffix(startText, "M") == strings.HasSuffix(endText, "M") {
		return start, nil
	}
	_, startAbbreviation := cutAbbreviation(startText)
	endText, endAbbreviation := cutAbbreviation(endText)
	if _, err := p.parseDate(endText, time.UTC); err != nil || p.layouts[0] != startLayout || (startAbbreviation == "" && endAbbreviation != "") {
		return start, cmp.Or(err, errNoLayout)
	}
	return start, nil
}

// parseClockPair reads 2024-03-15 04:00-05:00 as an interval under a format without an offset.
func (p *Parser) parseClockPair(text string) (Result, error) {
	match := clockPairPattern.FindStringSubmatch(text)
	if match == nil {
		return Result{}, errNoLayout
	}
	start, err := p.parseDate(match[1], p.location)
	if err == nil && p.format == "" {
		return Result{}, errOffsetOrInterval
	}
	return start, cmp.Or(err, p.checkReadsStart())
}

// checkReadsStart refuses the text of a whole interval if times are to be ends.
func (p *Parser) checkReadsStart() error {
	if p.isIntervalEnd {
		return errors.New("is an interval, of which the start is read; omit --interval-end")
	}
	return nil
}

// checkOffset refuses an offset that no zone has. Without a format, it also refuses a negative one after
// a clock without seconds, unless reading it as the end of an interval in location gives the same instant.
func (p *Parser) checkOffset(parsed time.Time, layout, text string, location *time.Location) error {
	_, offset := parsed.Zone()
	if p.format == "" && offset <= 0 && strings.Contains(layout, "Z07") && !strings.Contains(layout, "05") && negativeOffsetPattern.MatchString(text) {
		if _, localOffset := parsed.In(location).Zone(); localOffset != offset {
			return errOffsetOrInterval
		}
	}
	if offset < -12*60*60 || offset > 14*60*60 {
		return errors.New("has a UTC offset outside -12:00 to +14:00")
	}
	return nil
}

// parseDigitsWithFraction reads Unix seconds with a fraction, and a whole number written as a float.
func (p *Parser) parseDigitsWithFraction(digits, fraction string) (Result, error) {
	parsed, err := p.parseDigits(digits)
	if fraction = strings.TrimRight(fraction, "0"); err != nil || fraction == "" {
		return parsed, err
	}
	if len(digits) > 10 || p.format == UnixMilliseconds || len(fraction) > 9 || CountLeadingDigits(fraction) < len(fraction) {
		return Result{}, errors.New("is not a Unix time; only seconds may have a fraction, of at most 9 digits")
	}
	duration, err := time.ParseDuration("0." + fraction + "s")
	return newExactTime(parsed.Earlier.Add(duration)), err
}

// parseDigits refuses the lengths of spreadsheet serial numbers.
func (p *Parser) parseDigits(digits string) (Result, error) {
	number, err := strconv.ParseInt(digits, 10, 64)
	switch length := len(digits); {
	case err != nil || (p.format == UnixSeconds && length > 11) || (p.format == UnixMilliseconds && length > 14):
		return Result{}, errors.New("is not a Unix time")
	case p.format == "" && length == 10 && isCompactDate(digits):
		return Result{}, fmt.Errorf("may be Unix seconds (%s) or a date without separators; pass --time-format %s, or a pattern such as %%Y%%m%%d%%H",
			time.Unix(number, 0).UTC().Format(time.DateOnly), UnixSeconds)
	case p.format == UnixMilliseconds || (p.format == "" && length == 13):
		return newExactTime(time.UnixMilli(number)), nil
	case p.format == UnixSeconds || length == 9 || length == 10:
		p.recordUnixSeconds(digits)
		return newExactTime(time.Unix(number, 0)), nil
	case length == 16 && !hasLeadingYear(digits):
		return newExactTime(time.UnixMicro(number)), nil
	case length == 19:
		return newExactTime(time.Unix(0, number)), nil
	case (length == 8 || length == 12 || length == 14) && hasLeadingYear(digits):
		return p.parseDate(digits, p.location)
	default:
		return Result{}, errors.New("is neither Unix seconds (9 or 10 digits), milliseconds (13), microseconds (16) or nanoseconds (19), nor YYYYMMDD[hhmm[ss]]; " +
			"format the column as a date, or pass --time-format")
	}
}

func (p *Parser) recordUnixSeconds(digits string) {
	if p.format != "" || p.hasUnixSeconds {
		return
	}
	if _, err := time.Parse("0601021504", digits); err != nil || len(digits) != 10 {
		p.hasUnixSeconds = true
		p.changeCount++
	} else if p.possibleDate == "" {
		p.possibleDate = digits
		p.changeCount++
	}
}

// CheckWholeFile refuses a file whose times in Unix seconds are all valid as YYMMDDhhmm too.
func (p *Parser) CheckWholeFile() error {
	if p.possibleDate == "" || p.hasUnixSeconds {
		return nil
	}
	return fmt.Errorf("times such as %s may be Unix seconds or dates without separators; pass --time-format %s or %%y%%m%%d%%H%%M", p.possibleDate, UnixSeconds)
}

func hasLeadingYear(digits string) bool { return digits >= "1970" && digits < "2100" }

// isCompactDate reports whether ten digits are a valid YYYYMMDDhh or YYMMDDhhmm.
// Below 1970000000, which as Unix seconds is in 2032, CheckWholeFile decides.
func isCompactDate(digits string) bool {
	if digits < "1970" {
		return false
	}
	_, longYearErr := time.Parse("2006010215", digits)
	_, shortYearErr := time.Parse("0601021504", digits)
	return (longYearErr == nil && hasLeadingYear(digits)) || shortYearErr == nil
}

// parseDate reads a date with an optional clock and zone.
func (p *Parser) parseDate(text string, location *time.Location) (_ Result, err error) {
	text, abbreviation := cutAbbreviation(text)
	var parsed time.Time
	var hasZone bool
	if p.pattern != nil {
		var isValid bool
		var innerAbbreviation string
		if parsed, hasZone, innerAbbreviation, isValid = p.pattern.parseText(text); !isValid {
			return Result{}, errNoLayout
		}
		hasZone, abbreviation = hasZone || p.layouts[0].hasZone, cmp.Or(abbreviation, innerAbbreviation)
	} else if parsed, hasZone, err = p.matchLayout(text); err != nil {
		return Result{}, err
	}
	if hasZone {
		return newExactTime(parsed), p.checkOffset(parsed, p.layouts[0].layout, text, location)
	}
	if location == time.UTC && abbreviation == "" {
		return Result{Earlier: parsed, Later: parsed, Zone: ImpliedZone{IsImplied: true}}, nil
	}
	return p.resolveLocalTime(parsed, location, abbreviation)
}

// matchLayout reads text in the first layout that fits it. A time without a zone is shown in UTC.
func (p *Parser) matchLayout(text string) (_ time.Time, hasZone bool, err error) {
	if CountLeadingDigits(text) <= 2 {
		if text, err = p.moveYearFirst(text); err != nil {
			return time.Time{}, false, err
		}
	}
	text, dayLength := replaceHour24(text)
	for index, candidate := range p.layouts {
		if parsed, err := time.ParseInLocation(candidate.layout, text, time.UTC); err == nil {
			p.promoteLayout(index)
			return parsed.Add(dayLength), candidate.hasZone, nil
		}
	}
	return time.Time{}, false, errNoLayout
}

func (p *Parser) promoteLayout(index int) {
	if index == 0 {
		return
	}
	if p.sharesLayouts {
		p.layouts, p.sharesLayouts = slices.Clone(p.layouts), false
	}
	p.layouts[0], p.layouts[index] = p.layouts[index], p.layouts[0]
	p.changeCount++
}

// replaceHour24 rewrites 24:00, the end of a day, as 00:00, and returns the difference.
func replaceHour24(text string) (string, time.Duration) {
	if index := strings.Index(text, "24:00"); index > 0 && (text[index-1] == ' ' || text[index-1] == 'T') {
		return text[:index] + "00" + text[index+2:], 24 * time.Hour
	}
	return text, 0
}

// moveYearFirst rewrites 31/01/2024 as 2024-01-31, and returns other text unchanged.
func (p *Parser) moveYearFirst(text string) (string, error) {
	match := yearLastPattern.FindStringSubmatch(text)
	if match == nil {
		return text, nil
	}
	first, _ := strconv.Atoi(match[1])
	second, _ := strconv.Atoi(match[2])
	order := p.dateOrder
	if order == "" && first != second && min(first, second) <= 12 {
		switch {
		case first > 12:
			order = DayFirst
		case second > 12:
			order = MonthFirst
		default:
			return "", fmt.Errorf("may have the day or the month first; pass --date-order %s or %s", DayFirst, MonthFirst)
		}
		if p.inferredOrder == "" {
			p.inferredOrder, p.inferredFrom = order, text
			p.changeCount++
		} else if order != p.inferredOrder {
			return "", ContradictionError{fmt.Errorf("has the order %s, but the earlier %.64q has the order %s", order, p.inferredFrom, p.inferredOrder)}
		}
	}
	day, month := match[1], match[2]
	if order == MonthFirst {
		day, month = month, day
	}
	return match[3] + "-" + month + "-" + day + match[4], nil
}

// CountLeadingDigits returns the number of ASCII digits with which text begins.
func CountLeadingDigits(text string) int {
	for index := range len(text) {
		if text[index] < '0' || text[index] > '9' {
			return index
		}
	}
	return len(text)
}
