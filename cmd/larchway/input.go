package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"larchway.example/larchway/internal/base/textfile"
	"larchway.example/larchway/internal/cli"
)

// A command never waits for a pipe while it has the folder open, since the other end
// may be a command that waits for the folder. So it reads its input before, and writes
// its output afterwards.

// An input is a file that a flag names, and what it holds.
type input[T any] struct {
	path    string
	content T
}

func shortText(r io.Reader) (string, error) { return textfile.ReadAll(r, 16) }

// inputFlag adds a flag for a file, or "-" for standard input, which is read before the command runs.
func inputFlag[T any](cmd *cobra.Command, name, usage string, read func(io.Reader) (T, error)) *input[T] {
	in, earlier := new(input[T]), cmd.PreRunE
	cmd.Flags().StringVar(&in.path, name, "", usage)
	cmd.PreRunE = func(cmd *cobra.Command, args []string) error {
		if in.path != "" {
			var err error
			in.content, err = unlessInterrupted(cmd.Context(), func() (T, error) { return readInput(in.path, read) }, func(T) {})
			if err != nil {
				return err
			}
		}
		if earlier == nil {
			return nil
		}
		return earlier(cmd, args)
	}
	return in
}

func readInput[T any](path string, read func(io.Reader) (T, error)) (content T, err error) {
	file, err := cli.OpenInput(path)
	if err != nil {
		return content, err
	}
	defer file.Close()
	if content, err = read(file); err != nil {
		return content, fmt.Errorf("%s: %w", path, err)
	}
	return content, nil
}

// unlessInterrupted is for a wait that no context can end, such as that for a lock or a pipe. What comes too late goes to discard.
func unlessInterrupted[T any](ctx context.Context, wait func() (T, error), discard func(T)) (none T, _ error) {
	if ctx.Err() != nil {
		return none, context.Cause(ctx)
	}
	got, failed := make(chan T), make(chan error, 1)
	go func() {
		v, err := wait()
		if err != nil {
			failed <- err
			return
		}
		select {
		case got <- v:
		case <-ctx.Done():
			discard(v)
		}
	}()
	select {
	case v := <-got:
		return v, nil
	case err := <-failed:
		return none, err
	case <-ctx.Done():
		return none, context.Cause(ctx)
	}
}
