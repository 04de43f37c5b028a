package pointintime_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBurstOfAttributeChangesIsTrimmedBeforeTheInterval(t *testing.T) {
	const trimInterval, valueBytes, maxRecordBytes = 5 * time.Minute, 200 << 10, 41 << 20
	runCluster(t, time.Hour, func(t *testing.T, f *fixture) {
		startTime := time.Now()
		for index := range 240 {
			f.setOwnerAttribute(fmt.Sprint(index, strings.Repeat("x", valueBytes)))
		}
		time.Sleep(10 * time.Second)
		require.Less(t, time.Since(startTime), trimInterval)
		require.Less(t, len(f.listAttributeRecords())*valueBytes, maxRecordBytes)
	})
}
