package main

import (
	"io"
	"net/http"
	"sync"
)

// A mailbox lets two pages of plain WebRTC exchange their offers and candidates. A GET waits for the POST of its name.
type mailbox struct{ boxes sync.Map }

func (m *mailbox) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	found, _ := m.boxes.LoadOrStore(r.URL.Path, make(chan []byte, 64))
	box := found.(chan []byte)
	if r.Method == http.MethodPost {
		message, _ := io.ReadAll(r.Body)
		box <- message
		return
	}
	select {
	case message := <-box:
		w.Header().Set("Cache-Control", "no-store")
		w.Write(message)
	case <-r.Context().Done():
	}
}
