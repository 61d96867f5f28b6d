package desktop

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/gofrs/flock"

	"larchway.example/larchway/internal/base/statefile"
	"larchway.example/larchway/internal/front"
	"larchway.example/larchway/internal/front/status"
)

// ErrRunning means that the state folder has an app already.
var ErrRunning = errors.New("the app is running already")

const retryEvery = 100 * time.Millisecond

// An Instance is how to reach a running app.
type Instance struct {
	Proxy string         `json:"proxy"`
	Key   front.Password `json:"key"` // new at each start
}

// Page returns the link that opens the status page with its controls unlocked.
func (i Instance) Page() string { return "http://" + i.Proxy + "/#" + string(i.Key) }

func lockFolder(dir string) (*flock.Flock, error) {
	if err := statefile.MakeDir(dir); err != nil {
		return nil, err
	}
	lock := flock.New(filepath.Join(dir, lockFile))
	if locked, err := lock.TryLock(); err != nil {
		return nil, err
	} else if !locked {
		return nil, ErrRunning
	}
	withdraw(dir) // that of an app which crashed
	return lock, nil
}

func (i Instance) announce(dir string) error {
	return statefile.Save(filepath.Join(dir, instanceFile), fileVersion, i)
}

func withdraw(dir string) { os.Remove(filepath.Join(dir, instanceFile)) }

// ask sends the running app of a state folder a change, in JSON.
func ask(ctx context.Context, dir, change string) (i Instance, err error) {
	if err := statefile.Load(filepath.Join(dir, instanceFile), fileVersion, &i); err != nil {
		return i, err
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodPatch, "http://"+i.Proxy+status.AppPath, strings.NewReader(change))
	if err != nil {
		return i, err
	}
	req.SetBasicAuth("", string(i.Key))
	resp, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(req)
	if err != nil {
		return i, err
	}
	resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		err = errors.New(resp.Status)
	}
	return i, err
}

// whileRunning calls try until its error is not ErrRunning. An app that is starting or quitting answers nobody.
func whileRunning(ctx context.Context, try func() error) error {
	for {
		if err := try(); !errors.Is(err, ErrRunning) {
			return err
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%w, and does not answer", ErrRunning)
		case <-time.After(retryEvery):
		}
	}
}

// Open is Start, except that for an app which is running already it returns only the Instance.
func Open(ctx context.Context, dir string, system System) (app *App, i Instance, err error) {
	err = whileRunning(ctx, func() (err error) {
		if app, err = Start(dir, system); err == nil {
			i = app.Instance
		} else if errors.Is(err, ErrRunning) {
			if running, err := ask(ctx, dir, "{}"); err == nil {
				i = running
				return nil
			}
		}
		return err
	})
	return app, i, err
}

// Quit ends the app of a state folder, if it runs. Either way the system's proxy is then as it was before the app.
func Quit(ctx context.Context, dir string, system System) error {
	return whileRunning(ctx, func() error {
		lock, err := lockFolder(dir)
		if errors.Is(err, ErrRunning) {
			_, _ = ask(ctx, dir, `{"quit": true}`) // the lock shows whether it obeyed
		}
		if err != nil {
			return err
		}
		defer lock.Close()
		last, _ := loadSettings(dir) // only a damaged record needs the port
		return newSystemProxy(dir, system, last.Port).restore()
	})
}
