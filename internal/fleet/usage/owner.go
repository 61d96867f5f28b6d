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

// Owner returns the exit of a network that last made a Claim to dir, or zero. Earlier releases made none.
func Owner(dir string, network fleet.PublicKey) (fleet.NodeID, error) {
	var was owner
	switch err := statefile.Load(filepath.Join(dir, ownerFile), fileVersion, &was); {
	case errors.Is(err, statefile.ErrVersion):
		return 0, err
	case err != nil || !bytes.Equal(was.Network, network[:]):
		return 0, nil
	}
	return was.ID, nil
}

// Claim makes self the Owner of the tables in dir. On a full disk that is left to the next start.
func Claim(dir string, self *fleet.Identity) {
	_ = statefile.Save(filepath.Join(dir, ownerFile), fileVersion, owner{self.Authority[:], self.ID})
}

// Empty removes the tables in dir, and then their Owner.
func Empty(dir string) error {
	for _, name := range []string{ownFile, reserveFile, trustFile, heardFile, quotaFile, leftFile, clockFile, ownerFile} {
		if err := os.Remove(filepath.Join(dir, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
