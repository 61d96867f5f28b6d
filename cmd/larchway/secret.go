package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"larchway.example/larchway/internal/front"
	"larchway.example/larchway/internal/front/daemon"
)

func readPassword(path string) (front.Password, error) {
	text := os.Getenv(daemon.PasswordVariable)
	if path != "" {
		var err error
		if text, err = readSecret(path); err != nil {
			return "", err
		}
		text = strings.TrimSpace(text)
	}
	if len(text) > 255 || strings.ContainsAny(text, "\r\n") {
		return "", errors.New("the password must be one line of at most 255 bytes, as SOCKS5 requires")
	}
	return front.Password(text), nil
}

// readSecret reads a short file, or standard input for "-". An empty one is an
// error, so that it never passes for "none given".
func readSecret(path string) (string, error) {
	file := os.Stdin
	if path != "-" {
		var err error
		if file, err = os.Open(path); err != nil {
			return "", err
		}
		defer file.Close()
	}
	// Windows adds a byte-order mark, or saves as UTF-16.
	b, err := io.ReadAll(io.LimitReader(transform.NewReader(file, unicode.BOMOverride(transform.Nop)), 1<<20))
	if err == nil && strings.TrimSpace(string(b)) == "" {
		err = fmt.Errorf("%s is empty", file.Name())
	}
	return string(b), err
}
