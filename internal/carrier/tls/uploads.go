package tls

import (
	"bytes"
	"context"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"sync"
	"time"
)

// maxUpload bounds the body of one POST.
const maxUpload = 4 * maxBundle

// Some CDNs pass nothing but GET. An upload then travels in its address, in base64 after inAddress.
// With at most maxInAddress bytes, that stays under the 4 KB which is a common limit.
const inAddress, maxInAddress = "&q=", 2900

// uploads gathers a client's messages for the next POST.
type uploads struct {
	limits  *uploadLimits
	number  uint64 // of the next POST, by which the relay puts them in order
	batches chan []byte
	method  *uploadMethod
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
		size := min(r.limits.bodySize(), r.method.bodySize())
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
	number := r.number
	r.number++
	go func() {
		defer done()
		sent := time.Now()
		if status := r.deliver(ctx, number, body); status != 0 {
			r.heed(status, len(body), sent)
		}
	}()
	<-written
}

// deliver returns the status of an upload, or 0 if it has none. A POST that a CDN refuses may be tried again as a GET.
func (r *requests) deliver(ctx context.Context, number uint64, body []byte) (status int) {
	if !r.method.byGet(len(body)) {
		status = r.send(ctx, http.MethodPost, number, body)
		hasWebSockets := r.optional.IsValid() // which are better
		if status == http.StatusNoContent {
			r.method.posted(len(body))
			return status
		} else if hasWebSockets || !r.method.turnToGet(status, len(body)) {
			return status
		}
		ctx = r.ctx
	}
	status = r.send(ctx, http.MethodGet, number, body)
	r.method.got(status)
	return status
}

func (r *requests) send(ctx context.Context, method string, number uint64, body []byte) (status int) {
	var content io.Reader
	if method == http.MethodPost {
		content = bytes.NewReader(body)
	}
	request, err := r.newRequest(ctx, method, number, content)
	if err != nil {
		r.end(err)
		return 0
	}
	if content != nil {
		request.Header.Set("Content-Type", "application/octet-stream")
	} else {
		request.URL.RawQuery += inAddress + base64.RawURLEncoding.EncodeToString(body)
	}
	response, err := r.do(request)
	if err != nil {
		return 0
	}
	discard(response)
	return response.StatusCode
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
