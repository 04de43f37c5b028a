package function

import (
	"cmp"
	"fmt"
	"regexp"
	"strings"
	"time"

	"github.com/kobalt-grid/regiondb/internal/frontend/sql/value"
	"github.com/kobalt-grid/regiondb/internal/protocol/aggregate"
)

// formatTokenPattern matches the supported fields of to_char, and otherwise single letters, which are refused.
var formatTokenPattern = regexp.MustCompile(`"[^"\\]*"|(?:FM)?(?:YYYY|yyyy|IYYY|HH24|hh24|HH12|Month|Mon|Day|Dy|DDD|ddd|DD|dd|MM|mm|MI|mi|MS|SSSS|ssss|SS|ss|US|IW|IDDD|ID|YY|HH|AM|PM|Q)|[A-Za-z"\\]`)

var formatLayouts = map[string]string{
	"YYYY": "2006", "YY": "06", "MM": "01", "MON": "Jan", "DD": "02", "DDD": "002", "DY": "Mon",
	"HH24": "15", "HH12": "03", "HH": "03", "MI": "04", "SS": "05", "AM": "PM", "PM": "PM",
}

func formatToken(token string, local time.Time) string {
	isoYear, isoWeek := local.ISOWeek()
	name := strings.ToUpper(token)
	switch {
	case len(token) > 1 && token[0] == '"':
		return token[1 : len(token)-1]
	case strings.HasPrefix(token, "FM") && token != "FMMS" && token != "FMUS":
		return cmp.Or(strings.TrimLeft(strings.TrimSpace(formatToken(token[2:], local)), "0"), "0")
	case formatLayouts[name] != "":
		return local.Format(formatLayouts[name])
	}
	switch token {
	case "Month":
		return fmt.Sprintf("%-9s", local.Month())
	case "Day":
		return fmt.Sprintf("%-9s", local.Weekday())
	case "MS":
		return fmt.Sprintf("%03d", local.Nanosecond()/1e6)
	case "US":
		return fmt.Sprintf("%06d", local.Nanosecond()/1e3)
	case "IYYY":
		return fmt.Sprintf("%04d", isoYear)
	case "IW":
		return fmt.Sprintf("%02d", isoWeek)
	case "ID", "Q":
		return fmt.Sprint(aggregate.DayFields[map[string]aggregate.TimeUnit{"ID": aggregate.UnitISODayOfWeek, "Q": aggregate.UnitQuarter}[token]](local))
	}
	panic(value.Unsupportedf("%q in the format of to_char", token))
}

// isoFormatPattern matches the formats of to_timestamp and to_date under which a text means what its literal means.
var isoFormatPattern = regexp.MustCompile(`^YYYY-MM-DD( HH24:MI(:SS(\.US)?)?)?$`)

// checkISOFormat takes the arguments of to_timestamp, and returns the text.
func checkISOFormat(a []value.Value) string {
	text, format := a[0].GetText(), a[1].GetText()
	shape := strings.NewReplacer("YYYY", "0000", "MM", "00", "DD", "00", "HH24", "00", "MI", "00", "SS", "00", "US", "000000").Replace(format)
	digitsAsZeros := strings.Map(func(character rune) rune {
		if character >= '0' && character <= '9' {
			return '0'
		}
		return character
	}, text)
	if !isoFormatPattern.MatchString(format) || !strings.HasPrefix(shape, digitsAsZeros) || strings.Contains(text, " 24") || strings.Contains(text, ":60") {
		panic(value.Unsupportedf("reading %.100q by the format %.100q, which is not a prefix of YYYY-MM-DD HH24:MI:SS.US,", text, format))
	}
	return text
}

func init() {
	text := value.Text
	for _, moment := range []*value.Type{value.Timestamp, value.Timestamptz} {
		Define("to_char", text, func(c *value.Context, a []value.Value) value.Value {
			if a[1].GetText() == "" {
				return value.Null
			}
			checkTextBytes(3 * int64(len(a[1].GetText())))
			local := value.CheckTimestamp(value.ConvertToLocal(a[0].GetInteger(), getLocation(c, moment))).GetInteger()
			return value.NewText(formatTokenPattern.ReplaceAllStringFunc(a[1].GetText(), func(token string) string {
				return formatToken(token, value.SplitLocal(local))
			}))
		}, moment, text)
	}
	Define("to_char", text, nil, value.Numeric, text)
	Define("to_timestamp", value.Timestamptz, func(c *value.Context, a []value.Value) value.Value {
		return value.Timestamptz.Parse(c, checkISOFormat(a))
	}, text, text)
	Define("to_date", value.Date, func(c *value.Context, a []value.Value) value.Value { return value.Date.Parse(c, checkISOFormat(a)) }, text, text)
}
