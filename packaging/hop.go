package packaging

import _ "embed" // for HopUnit

// HopUnit is the systemd unit of a domestic hop.
//
//go:embed systemd/larchway-hop.service
var HopUnit []byte
