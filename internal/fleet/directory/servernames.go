package directory

// A relay that hides from scans answers only to the server names that clients may use, so it must know the operator's list.

// serverNames is that list, as an exit sends it to a relay that has another.
type serverNames struct {
	Digest uint32   `json:"digest"`
	Signed [][]byte `json:"signed"`
}

// serverNamesFor returns the list, or nil for a relay that has it or has not asked.
func (s *Server) serverNamesFor(in *announcement) *serverNames {
	list := s.ledger.ServerNames()
	if in.ServerNames == nil || *in.ServerNames == list.Digest {
		return nil
	}
	out := &serverNames{Digest: list.Digest}
	for _, name := range list.All {
		out.Signed = append(out.Signed, name.Signed)
	}
	return out
}

// takeServerNamesLocked passes on those that the authority has signed.
func (w *Watcher) takeServerNamesLocked(list *serverNames) {
	if list == nil || w.config.OnServerNames == nil {
		return
	}
	var names []string
	for _, signed := range list.Signed {
		if name, err := w.config.Node.Authority.VerifyServerName(signed); err == nil {
			names = append(names, name)
		}
	}
	w.namesDigest = list.Digest
	w.config.OnServerNames(names)
}
