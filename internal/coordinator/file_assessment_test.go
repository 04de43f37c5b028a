package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFileAssessmentEndsWhenASilentHolderReports(t *testing.T) {
	assessment := &fileAssessment{serverRevision: 1, unaskedIncarnations: []uint64{7}, expiryTime: time.Now().Add(time.Hour)}
	require.True(t, assessment.isReusable(map[uint64]*serverSample{6: {}}, 1))
	require.False(t, assessment.isReusable(map[uint64]*serverSample{6: {}, 7: {}}, 1))
}
