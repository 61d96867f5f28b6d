// Package packaging holds the files of the Debian package that "larchway setup" installs too.
package packaging

import "embed"

// Units has the systemd units that a server needs, in the folder "systemd".
//
//go:embed systemd/larchway-accounts.service systemd/larchway-exit@.service systemd/larchway-relay@.service systemd/larchway-tcp-helper.service
var Units embed.FS
