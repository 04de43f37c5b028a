package bulk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/client/extension"
)

// The values of ImportOptions.OnTotals and ImportOptions.OnHiddenFile.
const (
	PolicyError  = "error"
	PolicySkip   = "skip"
	PolicyImport = "import"
)

// ImportOptions configure Import. Only ReportWarning is required.
type ImportOptions struct {
	// Format is detected from the name or the content if it is empty.
	Format Format
	// Encoding names the encoding of an input without a byte-order mark.
	Encoding string
	// ZipNameEncoding names the encoding of the member names that a zip archive does not mark as UTF-8.
	ZipNameEncoding string
	// HeaderLine is the line number of a CSV input's header, which is detected if it is 0.
	HeaderLine int
	// ColumnNames are the header of a CSV input that has none.
	ColumnNames []string
	// Delimiter is that of a CSV input, and is detected if it is empty.
	Delimiter string
	// Quoting is QuotingCSV or QuotingNone. If it is empty, a TSV record that depends on it for its lines is an error.
	Quoting string
	// HasSingleHeader reads every CSV line below the header as a row, even if it resembles a header.
	HasSingleHeader bool
	// AllowsShortLines reads the fields that a CSV line lacks at its end as empty.
	AllowsShortLines bool
	// ShouldGenerateNames imports the CSV columns whose names are empty or repeated.
	ShouldGenerateNames bool
	// OnTotals applies to a line whose key begins with a word such as Total, and OnHiddenFile to a file
	// of a data set whose path has a name that begins with . or _. The default is PolicyError.
	OnTotals, OnHiddenFile string
	// AcceptsExpiredCells and AcceptsDroppedVersions permit cells that their family's TTL or version limit hides.
	AcceptsExpiredCells, AcceptsDroppedVersions bool
	// KeyTemplate builds each key from columns, as in {meter_id:10}#{time:unix}.
	KeyTemplate string
	// Family receives the columns whose names have no family.
	Family string
	// AllowsOtherColumns stores the columns that the schema lacks although one of its own has no input.
	AllowsOtherColumns bool
	// TimeZone is the zone of times without an offset, which otherwise need a column whose name says UTC.
	TimeZone string
	// ShouldForceTimeZone applies TimeZone also to a column whose name has another offset.
	ShouldForceTimeZone bool
	// AmbiguousTime is AmbiguousTimeEarlier or AmbiguousTimeLater. It applies to a repeated local
	// time that the order of the lines does not decide, which is otherwise an error.
	AmbiguousTime string
	// IsIntervalEnd also reads a local time in the UTC offset that ends at it, as meters write the end of an interval.
	IsIntervalEnd bool
	// DateOrder is "dmy" or "mdy". If it is empty, an ambiguous date is an error.
	DateOrder string
	// TimeFormat is "unix", "unixms" or a strptime pattern. By default it is detected.
	TimeFormat string
	// Timestamp is the time of the cells that have none. The default is the server's.
	Timestamp string
	// TimestampColumn names the column, or DAY+CLOCK, with the time of a line's cells.
	TimestampColumn string
	// NullTexts are the values that write no cell.
	NullTexts []string
	// OnDuplicate applies to lines that give one cell different values. The default
	// is OnDuplicateError.
	OnDuplicate string
	// HasDecimalComma converts CSV values such as 1.234,5 to 1234.5.
	HasDecimalComma bool
	// ShouldTrimQuoted removes the spaces around a CSV value also inside quotes.
	ShouldTrimQuoted bool
	// ShouldIgnoreParquetMismatch imports Parquet values that contradict the statistics or legacy types of their file.
	ShouldIgnoreParquetMismatch bool
	// ShouldSkipBadLines turns the error of a line into a warning.
	ShouldSkipBadLines bool
	// IsBulk ingests the rows as files, and records its progress in CheckpointDirectory.
	IsBulk              bool
	CheckpointDirectory string
	// ShouldKeepDeletions resumes a bulk import even if the rows of its interrupted run are gone.
	ShouldKeepDeletions bool
	// ShouldOverwriteRemaining resumes it even if its remaining rows may have later changes. ShouldStartOver never resumes.
	ShouldOverwriteRemaining, ShouldStartOver bool
	// ServerNames take the regions that a bulk import creates, in turn. Without any, the
	// coordinator chooses among the servers that hold the files of the split region.
	ServerNames []string
	// IsDryRun checks the input and writes nothing.
	IsDryRun      bool
	ReportWarning func(message string)
	// ReportWriteStart is called between the check and the first write.
	ReportWriteStart func(*Progress)

	// partitionColumns are those of the current file.
	partitionColumns []partitionColumn
	// declarationLineCount is 1 if the current file begins with a line such as sep=;.
	declarationLineCount int
}

func (o *ImportOptions) validateChoices() error {
	checkChoice := func(flag, value string, choices ...string) error {
		if value != "" && !slices.Contains(choices, value) {
			return fmt.Errorf("--%s is %q, expected %s", flag, value, strings.Join(choices, " or "))
		}
		return nil
	}
	return cmp.Or(
		checkChoice("on-duplicate", o.OnDuplicate, OnDuplicateError, OnDuplicateLast),
		checkChoice("on-totals", o.OnTotals, PolicyError, PolicySkip, PolicyImport),
		checkChoice("on-hidden-file", o.OnHiddenFile, PolicyError, PolicySkip, PolicyImport),
		checkChoice("ambiguous-time", o.AmbiguousTime, AmbiguousTimeEarlier, AmbiguousTimeLater),
		checkChoice("quoting", o.Quoting, QuotingCSV, QuotingNone),
		o.validateDialect(),
	)
}

// hasKeyOrTimestampColumn reports whether even an input in the form of an export is read as columns.
func (o *ImportOptions) hasKeyOrTimestampColumn() bool {
	return o.KeyTemplate != "" || o.TimestampColumn != ""
}

// ImportResult describes an import.
type ImportResult struct {
	// RowCount is the number of distinct keys in the LineCount accepted lines.
	RowCount, LineCount int64
	SkippedCount        int64
	// EmptyLineCount is the number of accepted lines that have a key and no value.
	EmptyLineCount int64
	// ExpiredCellCount is the number of cells that are older than their family's TTL.
	ExpiredCellCount int64
	// DroppedVersionCount is the number of cells beyond their family's version limit.
	DroppedVersionCount int64
	// FirstKey lets the user confirm the key template.
	FirstKey []byte
	// ResumedRowCount is the number of rows that an interrupted bulk import had committed.
	ResumedRowCount int64
}

// addResult adds what the parse of later lines has counted.
func (r *ImportResult) addResult(later ImportResult) {
	r.LineCount, r.EmptyLineCount = r.LineCount+later.LineCount, r.EmptyLineCount+later.EmptyLineCount
	if r.FirstKey == nil {
		r.FirstKey = later.FirstKey
	}
}

// Import checks all sources, and then writes their rows.
func Import(ctx context.Context, table *client.Table, sources []Source, options ImportOptions) (ImportResult, error) {
	describeLastKnown := table.DescribeLastKnown
	if options.IsBulk { // It needs the coordinators, and their record of an interrupted run.
		describeLastKnown = table.Describe
	}
	info, err := extension.FetchCurrentOrLastKnown(ctx, table.Describe, describeLastKnown)
	if err != nil {
		return ImportResult{}, err
	}
	staged := stager{options: options, info: info}
	defer staged.rows.ReleaseFile()
	defer staged.wideRows.cells.ReleaseFile()
	if err := staged.stageSources(ctx, sources); err != nil {
		return ImportResult{}, fmt.Errorf("%w; nothing was imported", err)
	}
	if options.IsDryRun {
		return staged.result, nil
	}
	progress := &Progress{}
	writeRows, totalCount := staged.writeBatches, staged.result.LineCount
	if options.IsBulk {
		writeRows, totalCount = staged.ingestRows, staged.result.RowCount
	}
	progress.TotalRowCount.Store(totalCount)
	if options.ReportWriteStart != nil {
		options.ReportWriteStart(progress)
	}
	if err := writeRows(ctx, table, progress); errors.As(err, new(resumeError)) {
		return ImportResult{}, err
	} else if err != nil {
		return ImportResult{}, fmt.Errorf("%w; the import is incomplete, run it again", err)
	}
	if !options.IsBulk {
		if err := staged.finishImport(ctx, table, staged.findUnfinishedImport().GetRunId()); err != nil {
			options.ReportWarning(fmt.Sprintf("an interrupted --bulk run of these rows may still count as unfinished: %v", err))
		}
	}
	return staged.result, nil
}
