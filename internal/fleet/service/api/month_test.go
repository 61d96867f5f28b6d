package api

import (
	"testing"
	"time"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/usage"
	"larchway.example/larchway/internal/fleet/usage/sheet"
)

func TestLastMonthsUseIsNotChargedThoughTheExitHasYetToTurnTheMonth(t *testing.T) {
	lastMonth := usage.Sum{Period: 5e6, Total: 5e6, Last: sheet.HourOf(time.Now()).Month().From - 1}
	if used := charged(fleet.Account{QuotaMB: 5}, lastMonth); used != 0 {
		t.Errorf("it is charged %d bytes", used)
	}
}
