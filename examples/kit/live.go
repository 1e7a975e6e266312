package kit

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"time"
)

// A liveCall is who the coordinators have in a call.
type liveCall struct {
	Parties []struct {
		Party  string
		Silent bool
	}
}

func newClient(caPEM []byte) *http.Client {
	trusted := x509.NewCertPool()
	trusted.AppendCertsFromPEM(caPEM)
	return &http.Client{Timeout: 5 * time.Second, Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: trusted, ServerName: "coordinator.harborline"}}}
}

// live asks each coordinator in turn about a live call, until one answers.
func (c *cluster) live(method, path string) (call liveCall, err error) {
	for address := range strings.SplitSeq(c.url, ",") {
		if call, err = c.ask(method, "https://"+strings.TrimPrefix(address, "https://")+"/v1/live/"+path); err == nil {
			break
		}
	}
	return call, err
}

func (c *cluster) ask(method, url string) (call liveCall, err error) {
	token, err := c.signer.CallsToken("example", time.Minute)
	if err != nil {
		return call, err
	}
	request, err := http.NewRequest(method, url, nil)
	if err != nil {
		return call, err
	}
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := c.client.Do(request)
	if err != nil {
		return call, err
	}
	defer response.Body.Close()
	switch response.StatusCode {
	case http.StatusOK:
		err = json.NewDecoder(response.Body).Decode(&call)
	case http.StatusAccepted, http.StatusNoContent, http.StatusNotFound:
	default:
		err = fmt.Errorf("%s %s: %s", method, url, response.Status)
	}
	return call, err
}
