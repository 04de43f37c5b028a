package cli

import (
	"fmt"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/kobalt-grid/regiondb/internal/frontend/bulk"
)

const progressInterval = 100 * time.Millisecond

func isTerminal(stream any) bool {
	file, isFile := stream.(*os.File)
	return isFile && term.IsTerminal(int(file.Fd()))
}

// progressDisplay shows a long operation on standard error. It draws a bar only
// on a terminal.
type progressDisplay struct {
	output    io.Writer
	bar       *progressbar.ProgressBar
	startTime time.Time
	done      chan struct{}
	updater   sync.WaitGroup
}

// startProgressDisplay polls count and total until stop is called. total is 0
// while it is unknown.
func startProgressDisplay(output io.Writer, action string, count, total *atomic.Int64, options ...progressbar.Option) *progressDisplay {
	display := &progressDisplay{output: output, startTime: time.Now(), done: make(chan struct{})}
	barOutput := getUnescapedOutput(output)
	display.bar = progressbar.NewOptions64(-1, append([]progressbar.Option{
		progressbar.OptionSetWriter(barOutput), progressbar.OptionSetVisibility(isTerminal(barOutput)), progressbar.OptionSetDescription(action),
		progressbar.OptionShowCount(), progressbar.OptionSetSpinnerChangeInterval(0), progressbar.OptionFullWidth(),
	}, options...)...)
	display.bar.StartWithoutRender()
	display.updater.Go(func() {
		for {
			select {
			case <-display.done:
				return
			case <-time.After(progressInterval):
			}
			if maximum := total.Load(); maximum > 0 && maximum != display.bar.GetMax64() {
				display.bar.ChangeMax64(maximum)
			}
			_ = display.bar.Set64(count.Load())
		}
	})
	return display
}

func (d *progressDisplay) printMessage(message string) {
	_ = d.bar.Clear()
	fmt.Fprintln(d.output, message)
}

func (d *progressDisplay) stopDisplay() {
	close(d.done)
	d.updater.Wait()
	_ = d.bar.Clear()
}

// describeRate returns, for example, "1,000 rows in 2.00s (500 rows/s)".
func (d *progressDisplay) describeRate(rowCount int64) string {
	seconds := time.Since(d.startTime).Seconds()
	return fmt.Sprintf("%s in %.2fs (%s rows/s)", english.Plural(int(rowCount), "row", ""), seconds, humanize.Comma(int64(float64(rowCount)/seconds)))
}

// countingReader adds the bytes that it reads to count.
type countingReader struct {
	io.ReadCloser
	count *atomic.Int64
}

func (r *countingReader) Read(buffer []byte) (int, error) {
	count, err := r.ReadCloser.Read(buffer)
	r.count.Add(int64(count))
	return count, err
}

func startRowDisplay(command *cobra.Command, action string, progress *bulk.Progress, options ...progressbar.Option) *progressDisplay {
	options = append(options, progressbar.OptionShowIts(), progressbar.OptionSetItsString("rows"))
	return startProgressDisplay(command.ErrOrStderr(), action, &progress.RowCount, &progress.TotalRowCount, options...)
}
