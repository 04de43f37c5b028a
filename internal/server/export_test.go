package server

import (
	"context"

	"github.com/kobalt-grid/regiondb/internal/base/admission"
	"github.com/kobalt-grid/regiondb/internal/base/processors"
	"github.com/kobalt-grid/regiondb/internal/protocol/storedfile"
)

// GetScanLimiter returns the limiter of long reads.
func (s *Server) GetScanLimiter() *processors.Limiter { return s.scanLimiter }

// GetFileStore returns the store of sorted files.
func (s *Server) GetFileStore() storedfile.Store { return s.files }

// GetShortPageSlots returns the semaphore of the pages that bypass the limiter.
func (s *Server) GetShortPageSlots() chan struct{} { return s.shortPageSlots }

// GetBatchLimiter returns the limiter of batches.
func (s *Server) GetBatchLimiter() *processors.Limiter { return s.batchLimiter }

// GetUploadLimiter returns the limiter of the steps of uploads.
func (s *Server) GetUploadLimiter() *processors.Limiter { return s.uploadLimiter }

// GetBudget returns the memory for requests.
func (s *Server) GetBudget() *admission.Budget { return s.config.Budget }

// AbortLog fails the log of the current incarnation, and leaves its lease valid.
func (s *Server) AbortLog() {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	_ = s.current.Load().log.Close(ctx)
}
