// Package textfile reads text as people's editors save it: with or without a
// byte-order mark, in UTF-8 or marked UTF-16, and with any system's line ends.
package textfile

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

func decode(r io.Reader) io.Reader {
	return transform.NewReader(r, unicode.BOMOverride(transform.Nop))
}

// ReadAll returns the whole text, or an error if it is longer than mebibytes.
func ReadAll(r io.Reader, mebibytes int64) (string, error) {
	b, err := io.ReadAll(io.LimitReader(decode(r), mebibytes<<20+1))
	if int64(len(b)) > mebibytes<<20 {
		return "", fmt.Errorf("it is larger than %d MiB", mebibytes)
	}
	return string(b), err
}

// IsBlank reports whether the text ends with nothing but white space in it. It reads little further than it must.
func IsBlank(r io.Reader) bool {
	for text := bufio.NewReader(decode(r)); ; {
		if c, _, err := text.ReadRune(); err != nil || strings.TrimSpace(string(c)) != "" {
			return errors.Is(err, io.EOF)
		}
	}
}

// Plain returns the text with "\n" after each line. It must be closed.
func Plain(r io.Reader) io.ReadCloser {
	plain, pipe := io.Pipe()
	go func() {
		w := bufio.NewWriter(pipe)
		err := EachLine(r, func(_ int, line string) error {
			_, err := fmt.Fprintln(w, line)
			return err
		})
		pipe.CloseWithError(errors.Join(err, w.Flush()))
	}()
	return plain
}

// EachLine calls use with each line and its number, and stops at the first error,
// to which it adds that number.
func EachLine(r io.Reader, use func(n int, line string) error) error {
	n, lines := 1, bufio.NewScanner(decode(r))
	for lines.Scan() {
		for line := range strings.SplitSeq(strings.TrimRight(lines.Text(), "\r"), "\r") {
			if err := use(n, line); err != nil {
				return fmt.Errorf("line %d: %w", n, err)
			}
			n++
		}
	}
	if err := lines.Err(); err != nil {
		return fmt.Errorf("line %d: %w", n, err)
	}
	return nil
}
