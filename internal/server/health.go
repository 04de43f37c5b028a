package server

import (
	"cmp"
	"errors"
	"fmt"
)

// CheckReads returns nil when the server may answer reads.
func (s *Server) CheckReads() error {
	current := s.current.Load()
	unmountedPath := cmp.Or(s.GetCatalog().GetServer(s.serverID), current.record).FindUnmountedDirectory()
	switch {
	case current.lease.HasLapsed():
		return errLeaseLapsed
	case unmountedPath != "":
		return fmt.Errorf("%s is no longer on a mount like its last one: mount its disk or, if that was replaced, declare this server gone", unmountedPath)
	case !s.clusterTime.HasTime():
		return errors.New("no coordinator has sent cluster time yet")
	}
	return nil
}

// CheckHealth returns nil when the server may answer reads, and can write.
func (s *Server) CheckHealth() error {
	if err := s.CheckReads(); err != nil {
		return err
	}
	current := s.current.Load()
	if !current.log.GetHealth().IsWritable {
		return errors.New("the log has no segment on three machines")
	}
	if impairment := s.getImpairment(current); impairment != "" {
		return errors.New(impairment)
	}
	return s.engine.CheckWrites()
}
