package client

import (
	"context"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/fleet"
)

// DomesticList asks the exit for the operator's list of domestic sites, and waits through an outage. It returns nil
// if the exit has none with a serial above after. The list is as docs/reference/formats.md describes it, and its signature is not yet checked.
func (c *Client) DomesticList(ctx context.Context, after uint64) (signed []byte, err error) {
	signed, err = c.ask(ctx, dest.DomesticAfter(after), fleet.MaxDomestic)
	if err != nil || len(signed) <= dest.MaxFoundLen { // an earlier exit answers as to a look-up, and every list is longer than that
		return nil, err
	}
	return signed, nil
}
