package overview

import (
	"crypto/sha256"
	_ "embed"
	"encoding/base64"
	"io"
	"net/http"
)

var (
	//go:embed page.html
	markup string
	//go:embed page.js
	fleetScript string
	//go:embed calls.js
	callsScript string
)

// Page serves the fleet page. It holds no data: its script fetches /v1/fleet with
// an operator's token, and writes what it gets as text, never as markup. The policy
// lets no other script run, and makes the browser refuse innerHTML.
func Page() http.Handler {
	script := fleetScript + callsScript
	sum := sha256.Sum256([]byte(script))
	policy := "default-src 'none'; connect-src 'self'; style-src 'unsafe-inline'; frame-ancestors 'none'; form-action 'none'; " +
		"require-trusted-types-for 'script'; script-src 'sha256-" + base64.StdEncoding.EncodeToString(sum[:]) + "'"
	return http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "text/html; charset=utf-8")
		w.Header().Set("Content-Security-Policy", policy)
		io.WriteString(w, markup+"<script>"+script+"</script>\n")
	})
}
