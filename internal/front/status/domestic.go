package status

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"time"

	"larchway.example/larchway/client/texts"
	"larchway.example/larchway/internal/front"
)

const (
	domesticPath = "/domestic.txt"
	// domesticWait outlasts the client's own wait for the exit.
	domesticWait = 30 * time.Second
)

// Domestic is a client's copy of the operator's list of domestic sites, as a sitelist.Follower has it.
type Domestic interface {
	Describe(*texts.Language) string
	Text(context.Context, *texts.Language) string
}

// ShowDomestic has the page say what goes direct, and lead to the whole list. Call it before serving.
func (s *Server) ShowDomestic(list Domestic) {
	s.domestic = list
	s.mux.HandleFunc("GET "+domesticPath, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "text/plain; charset=utf-8")
		_, _ = io.WriteString(w, list.Text(r.Context(), languageOf(r)))
	})
}

// CopyDomestic writes that list, as the client on addr has it.
func CopyDomestic(ctx context.Context, out io.Writer, addr string, password front.Password) error {
	resp, err := get(ctx, addr, domesticPath, password, domesticWait)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		return fmt.Errorf("the client on %s keeps no list of domestic sites, as a hop or an earlier release does not (%s)", addr, resp.Status)
	}
	_, err = io.Copy(out, resp.Body)
	return err
}
