package deploy_test

import (
	"os"
	"regexp"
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

// A user other than root gets a capability only if both settings name it.
func TestBothUnitsCanTakePort443(t *testing.T) {
	for _, unit := range []string{"harborline-coordinator.service", "harborline-relay.service"} {
		text, err := os.ReadFile(unit)
		if err != nil {
			t.Fatal(err)
		}
		for _, setting := range []string{"AmbientCapabilities", "CapabilityBoundingSet"} {
			if !regexp.MustCompile(`(?m)^` + setting + `=.*\bCAP_NET_BIND_SERVICE\b`).Match(text) {
				t.Errorf("%s has no CAP_NET_BIND_SERVICE in %s", unit, setting)
			}
		}
	}
}
