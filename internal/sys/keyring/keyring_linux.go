package keyring

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

const keyType = "user"

func load(name string) (key []byte) {
	_ = possessing(func() error {
		id, err := unix.KeyctlSearch(unix.KEY_SPEC_USER_KEYRING, keyType, name, 0)
		if err != nil {
			return err
		}
		buf := make([]byte, KeySize)
		n, err := unix.KeyctlBuffer(unix.KEYCTL_READ, id, buf, 0)
		if err == nil && n == KeySize {
			key = buf
		}
		return err
	})
	return key
}

func store(name string, key []byte, life time.Duration) error {
	return possessing(func() error {
		id, err := unix.AddKey(keyType, name, key, unix.KEY_SPEC_USER_KEYRING)
		if err == nil {
			_, err = unix.KeyctlInt(unix.KEYCTL_SET_TIMEOUT, id, int(life/time.Second), 0, 0)
		}
		return err
	})
}

// possessing calls f on a thread that may use the keys of the user's keyring. A
// service's own keyrings have no link to that.
func possessing(f func() error) error {
	done := make(chan error)
	go func() {
		runtime.LockOSThread() // for good, so that the thread and its keyring end here
		_, err := unix.KeyctlInt(unix.KEYCTL_LINK, unix.KEY_SPEC_USER_KEYRING, unix.KEY_SPEC_THREAD_KEYRING, 0, 0)
		if err == nil {
			err = f()
		}
		done <- err
	}()
	return <-done
}
