package cli

import (
	"fmt"

	"github.com/skip2/go-qrcode"
	"github.com/spf13/cobra"

	"larchway.example/larchway/internal/base/statefile"
)

// QRFlags adds the flags that ask for a QR code of what a command prints, and returns a function that obeys them.
func QRFlags(cmd *cobra.Command, what string) (draw func(text string) error) {
	inTerminal := cmd.Flags().Bool("qr", false, "also draw the "+what+" as a QR code, on standard error")
	pngPath := cmd.Flags().String("qr-png", "", "also write the "+what+" as a QR code to this new PNG `file`")
	return func(text string) error {
		if !*inTerminal && *pngPath == "" {
			return nil
		}
		code, err := qrcode.New(text, qrcode.Low)
		if err != nil {
			return fmt.Errorf("the %s is good, but makes no QR code: %w", what, err)
		}
		if *inTerminal {
			fmt.Fprint(cmd.ErrOrStderr(), code.ToSmallString(false))
		}
		if *pngPath == "" {
			return nil
		}
		png, err := code.PNG(-8) // pixels a module
		if err == nil {
			err = statefile.Create(*pngPath, png)
		}
		if err != nil {
			return fmt.Errorf("the %s is good, but its QR code was not written: %w", what, err)
		}
		return nil
	}
}
