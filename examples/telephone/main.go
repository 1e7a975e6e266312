// Telephone is a backend that brings a patient's telephone into a call, through `harborline sip`, and says how that goes.
//
//	HARBORLINE_SIP_KEY=... go run ./examples/telephone -keys KEYS/backend c1 +15550100    dials the number
//	HARBORLINE_SIP_KEY=... go run ./examples/telephone -keys KEYS/backend c1              prints a PIN to dial in with
//
// Ctrl-C hangs up.
package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"net/http"
	"os"
	"os/signal"
	"time"

	"github.com/harborline/harborline/backend"
)

// A leg is what the gateway says of one telephone.
type leg struct{ State, Why, Detail, PIN, Keys, Error string }

func main() {
	keys := flag.String("keys", "", "the backend's `folder` of keys")
	gateway := flag.String("gateway", "http://127.0.0.1:7490", "the `URL` of the gateway's API")
	if flag.Parse(); flag.NArg() == 0 {
		log.Fatal("name a call, and then a number unless the patient is to dial in")
	}
	signer, err := backend.Load(*keys)
	if err != nil {
		log.Fatal(err)
	}
	claims := backend.Claims{Call: flag.Arg(0), PartyName: "Patient", Telephone: true}
	claims.Subject = "patient-phone"
	token, err := signer.Sign(claims, time.Now(), time.Hour)
	if err != nil {
		log.Fatal(err)
	}
	interrupted, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	// The leg's id is ours to choose, so a request that is repeated dials only once.
	url := *gateway + "/v1/legs/" + rand.Text()
	now, err := ask("PUT", url, map[string]string{"token": token, "to": flag.Arg(1)})
	for was := (leg{}); err == nil && was.State != "ended"; {
		if now != was {
			fmt.Printf("%+v\n", now)
		}
		was = now
		select {
		case <-interrupted.Done():
			now, err = ask("DELETE", url, nil)
		case <-time.After(time.Second):
			now, err = ask("GET", url, nil)
		}
	}
	if err != nil {
		log.Fatal(err)
	}
}

func ask(method, url string, body map[string]string) (l leg, _ error) {
	text, _ := json.Marshal(body)
	r, err := http.NewRequest(method, url, bytes.NewReader(text))
	if err != nil {
		return l, err
	}
	r.Header.Set("Authorization", "Bearer "+os.Getenv("HARBORLINE_SIP_KEY"))
	res, err := (&http.Client{Timeout: 10 * time.Second}).Do(r)
	if err != nil {
		return l, err
	}
	defer res.Body.Close()
	if err := json.NewDecoder(res.Body).Decode(&l); err != nil || res.StatusCode == http.StatusOK {
		return l, err
	}
	return l, errors.New(l.Error)
}
