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

// An Owner is the exit that last made a Claim to a folder.
type Owner struct {
	Network []byte       `json:"network"` // its authority's key
	ID      fleet.NodeID `json:"id"`
	Key     []byte       `json:"key,omitempty"` // since an id may have been given out twice
}

// OwnerOf returns zero unless dir has an Owner of this network. Earlier releases made no Claim, or none with a Key.
func OwnerOf(dir string, network fleet.PublicKey) (Owner, error) {
	var was Owner
	switch err := statefile.Load(filepath.Join(dir, ownerFile), fileVersion, &was); {
	case errors.Is(err, statefile.ErrVersion):
		return Owner{}, err
	case err != nil || !bytes.Equal(was.Network, network[:]):
		return Owner{}, nil
	}
	return was, nil
}

// Claim makes self the Owner of the tables in dir. On a full disk that is left to the next start.
func Claim(dir string, self *fleet.Identity) {
	_ = statefile.Save(filepath.Join(dir, ownerFile), fileVersion, Owner{self.Authority[:], self.ID, self.NoiseKey.PublicKey().Bytes()})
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
