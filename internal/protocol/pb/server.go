package pb

// IsDemoted reports whether the server receives regions and copies only if no other can.
// It accepts a nil server.
func (s *Server) IsDemoted() bool { return s.GetDemotionCause() != "" }

// IsGone reports whether an operator declared the server gone, with or without accepting a loss.
func (s *Server) IsGone() bool { return s.GetIsDeclaredGone() || s.GetDataLossAccepted() }

// SharesAddress reports whether other is a live server of another name with the client or peer address of s.
func (s *Server) SharesAddress(other *Server) bool {
	return other.Live && other.Name != s.Name &&
		(s.ClientAddress != "" && other.ClientAddress == s.ClientAddress || s.PeerAddress != "" && other.PeerAddress == s.PeerAddress)
}

// IsProvisional reports whether the server runs on other disks than before, and the cluster has not accepted
// them. It then answers, but owns no region and receives no new data. It accepts a nil server.
func (s *Server) IsProvisional() bool { return s.GetFormerDisks() != nil }
