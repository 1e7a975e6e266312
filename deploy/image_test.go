package deploy_test

import (
	"os"
	"strings"
	"testing"
)

// --webhook and --bucket are checked against the system's roots, and an image made from scratch has none.
func TestTheImageCanReachAWebhookAndABucketByHTTPS(t *testing.T) {
	text, err := os.ReadFile("../Dockerfile")
	if err != nil {
		t.Fatal(err)
	}
	image := string(text[strings.LastIndex(string(text), "\nFROM "):])
	if strings.HasPrefix(image, "\nFROM scratch") && !strings.Contains(image, "/etc/ssl/certs/") {
		t.Error("the image has no root certificates")
	}
}
