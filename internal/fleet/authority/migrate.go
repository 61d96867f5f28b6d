package authority

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"larchway.example/larchway/internal/base/statefile"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/entry"
	"larchway.example/larchway/internal/fleet/ledger"
	"larchway.example/larchway/internal/fleet/logdb"
)

// Earlier releases kept in these files what the log now holds.
const accountsFile, learnedFile, mirrorsFile, monitorsFile = "accounts.log", "learned.log", "mirrors.json", "monitors.json"

var recordFiles = []string{"revocations.log", "amendments.log", "enrolments.log", learnedFile}

// migrate moves an earlier release's files into the log. Every stamp comes from those files, so it can be
// repeated after a crash, and two copies of a folder come out alike. The key's new version, which
// keeps earlier releases out of the folder, is written last.
func (a *Authority) migrate() error {
	path := func(name string) string { return filepath.Join(a.dir, name) }
	err := a.update(func(tx *logdb.Tx) error {
		var mirrorsSet uint64 // the last earlier release marked each change of mirrors by a record with no account
		for _, name := range recordFiles {
			items, err := ledger.ReadEarlier(path(name))
			if err != nil {
				return err
			}
			for _, item := range items {
				e, err := entry.Parse(item)
				if err != nil {
					return fmt.Errorf("%s: %w", path(name), statefile.ErrDamaged)
				}
				tx.Add(e)
				if len(e.Rows) == 0 && name != learnedFile {
					mirrorsSet = max(mirrorsSet, entry.StampAt(e.Stamp))
				}
			}
		}
		var rows []entry.Row
		err := a.log(accountsFile).Read(func(line []byte) error {
			u, err := parseUser(line)
			u.issued = uint64(len(rows)) + 1
			rows = append(rows, a.row(u))
			return err
		})
		if err != nil {
			return err
		}
		tx.Write(entry.Accounts, rows)

		var mirrors []fleet.Mirror
		var monitors []fleet.NodeID
		for name, into := range map[string]any{mirrorsFile: &mirrors, monitorsFile: &monitors} {
			if err := statefile.Load(path(name), folderVersion, into); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
		for i, m := range mirrors {
			tx.Write(entry.Mirrors, []entry.Row{a.mirrorRow(m.URL, &m, mirrorsSet+uint64(i))})
		}
		tx.Write(entry.Mirrors, []entry.Row{{Cells: entry.NewCells(entry.Cell{Field: listedAt, Stamp: mirrorsSet})}})
		for _, id := range monitors {
			tx.Write(entry.Monitors, monitorRow(id))
		}
		return nil
	})
	if err != nil {
		return fmt.Errorf("converting the folder of an earlier release, which is left as it was: %w", err)
	}
	for _, name := range slices.Concat(recordFiles, []string{accountsFile, mirrorsFile, monitorsFile, "given.log"}) {
		if err := os.Remove(path(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return statefile.Write(path(keyFile), keyText(a.seed))
}

// parseUser reads a line of accountsFile: id, expiry, rate, sessions, name, pool and any quota, between tabs.
func parseUser(line []byte) (User, error) {
	fields := strings.Split(string(line)+"\t0", "\t") // in case there is no quota
	if len(fields) != 7 && len(fields) != 8 {
		return User{}, statefile.ErrDamaged
	}
	id, idErr := strconv.ParseUint(fields[0], 16, 64)
	expires, expiresErr := strconv.ParseUint(fields[1], 10, 32)
	rate, rateErr := strconv.ParseUint(fields[2], 10, 32)
	sessions, sessionsErr := strconv.ParseUint(fields[3], 10, 16)
	quota, quotaErr := strconv.ParseUint(fields[6], 10, 32)
	u := User{Name: fields[4], Account: fleet.Account{ID: fleet.AccountID(id), Pool: fields[5], RateKbit: uint32(rate), MaxSessions: uint16(sessions), QuotaMB: uint32(quota)}}
	if errors.Join(idErr, expiresErr, rateErr, sessionsErr, quotaErr, u.Validate()) != nil {
		return User{}, statefile.ErrDamaged
	}
	if expires != 0 {
		u.Expires = time.Unix(int64(expires), 0).UTC()
	}
	return u, nil
}
