package authority

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/gofrs/flock"

	"larchway.example/larchway/internal/base/statefile"
	"larchway.example/larchway/internal/fleet/entry"
	"larchway.example/larchway/internal/fleet/logdb"
)

// A command can fail or be killed after it has changed the log, and some changes must not be made again by its repeat.
// Such a command locks an empty file while it runs, notes the file's name in the transaction of its change, and removes
// the file as its last step. So a file that is noted and not locked is that of a change which nobody has reported as done.

const (
	attemptPrefix = "unfinished-"
	// attemptsNote has the stamp of each attempt's change, by the name of its file.
	attemptsNote = "attempts"
	// attemptLife is how long a repeat is expected, unless no exit has been told of the change by then.
	attemptLife = 24 * time.Hour
)

// Attempts are the changes that one command answers for. The zero value has none.
type Attempts struct{ locks []*flock.Flock }

// End takes the command's result, and returns it. After an error, the changes wait for a repeat.
func (at *Attempts) End(result error) error {
	var errs error
	for _, lock := range at.locks {
		if result == nil {
			errs = errors.Join(errs, removeLocked(lock), statefile.SyncDir(filepath.Dir(lock.Path())))
		}
		lock.Close()
	}
	at.locks = nil
	return errors.Join(result, errs)
}

func removeLocked(lock *flock.Flock) error {
	err := os.Remove(lock.Path())
	lock.Close()
	if err != nil { // Windows removes no file that is open
		return os.RemoveAll(lock.Path())
	}
	return nil
}

func prefixOf(purpose string) string {
	return fmt.Sprintf("%s%.8x-", attemptPrefix, sha256.Sum256([]byte(purpose)))
}

// Once makes a change, unless a command that did not succeed has made one with the same purpose. Either way, at gets it.
func (a *Authority) Once(at *Attempts, purpose string, change func() error) (isRepeat bool, _ error) {
	err := a.Batch(func() (err error) {
		if isRepeat, err = a.takeOverOne(at, purpose); err != nil || isRepeat {
			return err
		} else if err := change(); err != nil {
			return err
		}
		return a.beginAttempt(at, prefixOf(purpose)+rand.Text())
	})
	return isRepeat, err
}

// ExtendOnce adds a period to some accounts for a command that was given no key. Its attempt's name is the key, so the repeat of one that
// failed has the same. A repeat extends again the accounts whose expiry has been set since. It returns how many it has extended.
func (a *Authority) ExtendOnce(at *Attempts, period string, users []User) (extended int, _ error) {
	var ids []string
	for _, u := range users {
		ids = append(ids, fmt.Sprint(u.ID))
	}
	slices.Sort(ids)
	err := a.Batch(func() error {
		isRepeat, err := a.Once(at, fmt.Sprint("extend ", period, ids), func() error { return nil })
		if err != nil {
			return err
		}
		key := filepath.Base(at.locks[len(at.locks)-1].Path())
		made := notedAttempts(a.batch)[key]
		var lastSet uint64
		for _, u := range users {
			change, err := u.Extension(period)
			if err != nil {
				return err
			}
			change.remade = true
			lastSet = max(lastSet, a.batch.Row(entry.Accounts, uint64(u.ID)).SetAt(entry.Expires))
			if isRepeat && a.reaffirm(u, change, key, made) {
				continue
			}
			if err := a.add(a.batch, u, change, a.unfolded(u, key)); err != nil {
				return err
			}
			extended++
		}
		if extended > 0 {
			a.noteAttempt(key, lastSet) // which a clock that is ahead may have stamped
		}
		if isRepeat {
			a.noteRepeat(key, period, users)
		}
		return nil
	})
	return extended, err
}

// unfolded returns key, or the first of its successors under which an account has no folded extension. Another under that key would not count.
func (a *Authority) unfolded(u User, key string) string {
	row := a.batch.Row(entry.Accounts, uint64(u.ID))
	for row.HasStub(a.addition(entry.Expires, Change{}, key)) {
		key += "+"
	}
	return key
}

// reaffirm reports whether an extension that was made by some stamp still counts. The folder may have
// missed a setting of the expiry since, so it stamps the extension anew, which puts it after that too.
func (a *Authority) reaffirm(u User, change Change, key string, made uint64) bool {
	row := a.batch.Row(entry.Accounts, uint64(u.ID))
	present := a.unfolded(u, key)
	past, found := row.Addition(a.addition(entry.Expires, change, present))
	if !found && present != key {
		return row.SetAt(entry.Expires) <= made
	}
	if !found {
		return !row.Overruled(made)
	}
	if past.Stamp < row.SetAt(entry.Expires) {
		return false
	}
	if row.Counts(past) {
		past.Check = entry.Remade // which release 0.5 did not say
		a.writeAddition(a.batch, u, past, uint64(max(u.Expires.Unix(), 0)))
	}
	return true
}

func (a *Authority) takeOverOne(at *Attempts, purpose string) (found bool, _ error) {
	left, err := a.abandoned(a.batch, prefixOf(purpose))
	if found = len(left) > 0; found {
		at.locks = append(at.locks, left[0])
		for _, other := range left[1:] {
			other.Close()
		}
	}
	return found, err
}

func (a *Authority) beginAttempt(at *Attempts, name string) error {
	lock := flock.New(filepath.Join(a.dir, name))
	if err := lock.Lock(); err != nil {
		return err
	}
	at.locks = append(at.locks, lock)
	a.HandBack(lock.Path())
	a.noteAttempt(name, 0)
	return statefile.SyncDir(a.dir)
}

// noteAttempt stamps it with the present time, or with least if that is later.
func (a *Authority) noteAttempt(name string, least uint64) {
	noted := notedAttempts(a.batch)
	maps.DeleteFunc(noted, func(name string, _ uint64) bool { return isGone(filepath.Join(a.dir, name)) })
	noted[name] = max(stampAfter(nil, 0), least)
	text, _ := json.Marshal(noted) // it has nothing that could fail
	a.batch.SetNote(attemptsNote, text)
}

// Unfinished reports whether a change with a purpose waits for its repeat.
func (a *Authority) Unfinished(purpose string) (bool, error) {
	var at Attempts
	err := a.takeOver(&at, prefixOf(purpose))
	for _, lock := range at.locks {
		lock.Close()
	}
	return len(at.locks) > 0, err
}

// TakeOverAll gives at every change that waits for its repeat, but for those with some purposes, and returns how many it has.
func (a *Authority) TakeOverAll(at *Attempts, except []string) (int, error) {
	err := a.takeOver(at, attemptPrefix)
	at.locks = slices.DeleteFunc(at.locks, func(lock *flock.Flock) bool {
		left := slices.ContainsFunc(except, func(purpose string) bool { return strings.HasPrefix(filepath.Base(lock.Path()), prefixOf(purpose)) })
		if left {
			lock.Close()
		}
		return left
	})
	return len(at.locks), err
}

func (a *Authority) takeOver(at *Attempts, prefix string) error {
	return a.view(func(tx *logdb.Tx) error {
		left, err := a.abandoned(tx, prefix)
		at.locks = append(at.locks, left...)
		return err
	})
}

// abandoned locks and returns the files of changes that wait for a repeat. It removes those that are too old, or were never made.
func (a *Authority) abandoned(tx *logdb.Tx, prefix string) (locks []*flock.Flock, _ error) {
	noted := notedAttempts(tx)
	files, err := os.ReadDir(a.dir)
	if err := errors.Join(err, tx.Err()); err != nil {
		return nil, err
	}
	oldest := entry.StampAt(uint64(time.Now().Add(-attemptLife).UnixNano()))
	if a.untold != 0 {
		oldest = min(oldest, a.untold)
	}
	for _, file := range files {
		if !strings.HasPrefix(file.Name(), prefix) {
			continue
		}
		lock := flock.New(filepath.Join(a.dir, file.Name()), flock.SetFlag(os.O_RDWR))
		switch locked, err := lock.TryLock(); {
		case isGone(lock.Path()): // its command has just succeeded
			lock.Close()
		case err != nil:
			return locks, err
		case locked && noted[file.Name()] >= oldest:
			locks = append(locks, lock)
		case locked:
			_ = removeLocked(lock) // it does no harm
		}
	}
	return locks, nil
}

func notedAttempts(tx *logdb.Tx) map[string]uint64 {
	noted := map[string]uint64{}
	_ = json.Unmarshal(tx.Note(attemptsNote), &noted) // there may be none
	return noted
}

func isGone(path string) bool {
	_, err := os.Stat(path)
	return errors.Is(err, fs.ErrNotExist)
}
