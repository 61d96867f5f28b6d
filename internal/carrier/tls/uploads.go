package tls

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"sync"
	"time"
)

// maxUpload bounds the body of one POST.
const maxUpload = 4 * maxBundle

// uploads gathers a client's messages for the next POST.
type uploads struct {
	limits  *uploadLimits
	number  uint64 // of the next POST, by which the relay puts them in order
	batches chan []byte
}

func (r *requests) write(messages []byte, _ int) error {
	select {
	case r.batches <- bytes.Clone(messages):
		return nil
	case <-r.ctx.Done():
		return context.Cause(r.ctx)
	}
}

// upload posts until the carrier ends. While a body cannot be written, write waits.
func (r *requests) upload() {
	var waiting []byte
	for r.ctx.Err() == nil {
		if len(waiting) == 0 {
			select {
			case waiting = <-r.batches:
			case <-r.ctx.Done():
				return
			}
		}
		size := r.limits.bodySize()
		waiting = r.gather(waiting, size)
		n := wholeMessages(waiting, size)
		r.post(waiting[:n])
		waiting = waiting[n:]
	}
}

// gather adds messages to those that wait, until it is time to post a body of at most size bytes.
func (r *requests) gather(waiting []byte, size int) []byte {
	booked, strict := r.limits.nextTurn()
	for turn, batches := time.After(booked.Delay()), r.batches; ; {
		if len(waiting) >= size {
			if !strict {
				booked.Cancel()
				return waiting
			}
			batches = nil
		}
		select {
		case messages := <-batches:
			waiting = append(waiting, messages...)
		case <-turn:
			return waiting
		case <-r.ctx.Done():
			return waiting
		}
	}
}

// post returns once the body is written, so that bodies leave in order. An upload that fails is lost.
func (r *requests) post(body []byte) {
	written := make(chan struct{})
	done := sync.OnceFunc(func() { close(written) })
	ctx := httptrace.WithClientTrace(r.ctx, &httptrace.ClientTrace{WroteRequest: func(httptrace.WroteRequestInfo) { done() }})
	request, err := r.newRequest(ctx, http.MethodPost, r.number, bytes.NewReader(body))
	if err != nil {
		r.end(err)
		return
	}
	r.number++
	request.Header.Set("Content-Type", "application/octet-stream")
	go func() {
		defer done()
		sent := time.Now()
		if response, err := r.do(request); err == nil {
			r.heed(response.StatusCode, len(body), sent)
			discard(response)
		}
	}()
	<-written
}

// discard reads an answer to its end, since a CDN may take many cancelled requests for an attack.
func discard(response *http.Response) {
	_, _ = io.CopyN(io.Discard, response.Body, maxHead)
	response.Body.Close()
}

// heed learns from the answer to an upload of so many bytes.
func (r *requests) heed(status, size int, sent time.Time) {
	if status != http.StatusNoContent && status != http.StatusNotFound {
		r.troubled(false)
	}
	switch status {
	case http.StatusNoContent:
		r.limits.passed(size)
		r.limits.answered(time.Since(sent))
	case http.StatusNotFound: // the relay has lost the carrier, as the download will show
	case http.StatusTooManyRequests:
		r.limits.tooOften(sent)
	case http.StatusServiceUnavailable:
		if r.limits.unavailable() {
			r.limits.tooOften(sent)
		}
	default:
		if status >= http.StatusMultipleChoices && r.limits.refused(size) {
			r.end(fmt.Errorf("the CDN answers uploads with status %d", status))
		}
	}
}
