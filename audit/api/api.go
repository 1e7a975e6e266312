// Package api speaks to coordinators as docs/openapi.yaml describes.
package api

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/harborline/harborline/audit/diary"

	"github.com/golang-jwt/jwt/v5"
)

// A Cluster is the coordinators, and the means to make tokens for them.
type Cluster struct {
	Coordinators []string
	Operator     string
	HTTP         *http.Client

	ca  string
	key *ecdsa.PrivateKey
}

// Open reads a cluster's keys. The binary makes the operator's token, and the rest are signed as docs/backend.md says.
func Open(binary, keys string, coordinators []string) (*Cluster, error) {
	operator, err := exec.Command(binary, "token", "--keys", keys, "--operator").Output()
	if err != nil {
		return nil, fmt.Errorf("making a token: %w", err)
	}
	c := &Cluster{Coordinators: coordinators, Operator: strings.TrimSpace(string(operator))}
	key, err1 := os.ReadFile(filepath.Join(keys, "backend", "key.pem"))
	ca, err2 := os.ReadFile(filepath.Join(keys, "backend", "ca.txt"))
	pem, err3 := os.ReadFile(filepath.Join(keys, "coordinator", "ca.pem"))
	c.ca = string(ca)
	c.key, err = jwt.ParseECPrivateKeyFromPEM(key)
	if err := errors.Join(err1, err2, err3, err); err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(pem)
	c.HTTP = &http.Client{Timeout: 5 * time.Second, Transport: &http.Transport{
		TLSClientConfig:   &tls.Config{RootCAs: roots, ServerName: "coordinator.harborline"},
		ForceAttemptHTTP2: true, MaxConnsPerHost: 4,
		HTTP2: &http.HTTP2Config{SendPingTimeout: 2 * time.Second, PingTimeout: 3 * time.Second},
	}}
	return c, nil
}

// URL is what a party joins with.
func (c *Cluster) URL() string { return "https://" + strings.Join(c.Coordinators, ",https://") }

// Token makes a join token that expires after life, which may be negative. Its
// hour of slack lets the audit step clocks.
func (c *Cluster) Token(call, party string, life time.Duration) string {
	return c.TokenSince(call, party, life, time.Time{})
}

// TokenSince is a Token that says when the visit began, unless that is zero.
func (c *Cluster) TokenSince(call, party string, life time.Duration, since time.Time) string {
	claims := jwt.MapClaims{
		"call": call, "sub": party, "ca": c.ca,
		"iat": time.Now().Add(min(life, 0) - time.Hour).Unix(), "exp": time.Now().Add(life).Unix(),
	}
	if !since.IsZero() {
		claims["since"] = since.Unix()
	}
	token, _ := jwt.NewWithClaims(jwt.SigningMethodES256, claims).SignedString(c.key)
	return token
}

// Ask makes one request of one coordinator. The status is 0 if no whole answer came.
func (c *Cluster) Ask(node int, method, path, token string, body []byte) (status int, answer []byte) {
	r, err := http.NewRequest(method, "https://"+c.Coordinators[node]+path, bytes.NewReader(body))
	if err != nil {
		return 0, nil
	}
	if token != "" {
		r.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := c.HTTP.Do(r)
	if err != nil {
		return 0, nil
	}
	defer response.Body.Close()
	if answer, err = io.ReadAll(response.Body); err != nil {
		return 0, nil
	}
	return response.StatusCode, answer
}

// A Status is a coordinator's view of itself.
type Status struct {
	Ready, Leader bool
	Relays        int
}

// Status is the zero value for a coordinator that does not answer.
func (c *Cluster) Status(node int) (s Status) {
	_, b := c.Ask(node, "GET", "/v1/status", "", nil)
	json.Unmarshal(b, &s)
	return s
}

// Digest names a report's content, however its JSON is spelt, and returns its ledgers.
func Digest(report []byte) (sum string, ledgers []diary.Ledger) {
	var fields map[string]any
	var typed struct{ Ledgers []diary.Ledger }
	json.Unmarshal(report, &fields)
	json.Unmarshal(report, &typed)
	if len(typed.Ledgers) == 0 {
		delete(fields, "ledgers")
	}
	plain, _ := json.Marshal(fields)
	s := sha256.Sum256(plain)
	return hex.EncodeToString(s[:6]), typed.Ledgers
}
