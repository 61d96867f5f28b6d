package usage

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"larchway.example/larchway/internal/base/statefile"
	"larchway.example/larchway/internal/fleet"
)

// ownerFile names the exit whose tables a folder holds. Folders go by names, which are given out again.
const ownerFile = "usage-owner.json"

type owner struct {
	Network []byte       `json:"network"` // its authority's key
	ID      fleet.NodeID `json:"id"`
}

// Claim comes before Load. It empties the tables in dir if they are those of another exit, which is retired.
func Claim(dir string, self *fleet.Identity, retired func(fleet.NodeID) bool) error {
	path := filepath.Join(dir, ownerFile)
	var was owner
	err := statefile.Load(path, fileVersion, &was)
	switch ours := err == nil && bytes.Equal(was.Network, self.Authority[:]); {
	case errors.Is(err, statefile.ErrVersion):
		return err
	case ours && was.ID == self.ID:
		return nil
	case ours && retired(was.ID):
		for _, name := range []string{ownFile, reserveFile, trustFile, heardFile, ownerFile} {
			if err := os.Remove(filepath.Join(dir, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
	}
	_ = statefile.Save(path, fileVersion, owner{self.Authority[:], self.ID}) // on a full disk the next start does it
	return nil
}
