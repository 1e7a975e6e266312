package settings

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

func program() (root, relay *cobra.Command) {
	root, relay = &cobra.Command{Use: "harborline"}, &cobra.Command{Use: "relay"}
	root.PersistentFlags().String(FileFlag, "", "")
	for _, name := range []string{"id", "region", "keys", "url"} {
		relay.Flags().String(name, "default", "")
	}
	relay.Flags().Int("capacity-pps", 0, "")
	keys := &cobra.Command{Use: "keys"}
	keys.Flags().String("keys", "", "")
	keys.Flags().String("region", "", "")
	root.AddCommand(relay, keys)
	return root, relay
}

func apply(t *testing.T, text string, args ...string) (*cobra.Command, Applied, error) {
	t.Helper()
	t.Chdir(t.TempDir())
	_, relay := program()
	if err := errors.Join(os.WriteFile("h.yaml", []byte(text), 0o600), relay.ParseFlags(append(args, "--config", "h.yaml"))); err != nil {
		t.Fatal(err)
	}
	applied, err := Apply(relay)
	return relay, applied, err
}

func TestAFlagBeatsTheEnvironmentWhichBeatsASectionWhichBeatsTheTop(t *testing.T) {
	t.Setenv("HARBORLINE_ID", "env")
	t.Setenv("HARBORLINE_CAPACITY_PPS", "7")
	relay, _, err := apply(t, "relay: {id: file, capacity-pps: 1, keys: section}\nkeys: top\nurl: [a, b]\n", "--id", "flag")
	if err != nil {
		t.Fatal(err)
	}
	for name, want := range map[string]string{"id": "flag", "capacity-pps": "7", "keys": "section", "url": "a,b", "region": "default"} {
		if got := relay.Flag(name).Value.String(); got != want {
			t.Errorf("%s is %q, want %q", name, got, want)
		}
	}
}

func TestAnotherCommandsSectionIsNotTaken(t *testing.T) {
	if _, applied, err := apply(t, "keys:\n  region: eu\n"); err != nil || len(applied) > 0 {
		t.Errorf("took %v, %v", applied, err)
	}
}

func TestABadSettingNamesItsFileAndLine(t *testing.T) {
	for text, want := range map[string]string{
		"id: a\nrelay:\n  capacity-pps: lots": `h.yaml:3: invalid argument "lots"`,
		"id: a\nregoin: eu":                   `h.yaml:2: harborline has no setting "regoin"`,
		"keys:\n  id: a":                      `h.yaml:2: harborline keys has no setting "id"`,
		"id: a\nid: b":                        "h.yaml:2: id is set twice",
		"\nid:":                               "h.yaml:2: id needs a value",
		"\nrelay: 3":                          "h.yaml:2: want lines of",
		"id: a\nurl: b: c":                    "2",
	} {
		if _, _, err := apply(t, text); !strings.HasPrefix(fmt.Sprint(err), "h.yaml:") || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gave %v, want %s", text, err, want)
		}
	}
}

func TestACommandsOwnComplaintIsTracedToItsLine(t *testing.T) {
	_, applied, _ := apply(t, "id: x\ncapacity-pps: -1\nkeys: /none")
	for complaint, line := range map[string]string{"--capacity-pps cannot be negative": "2", "no keys in /none: make them": "3"} {
		if got := applied.Blame(errors.New(complaint)).Error(); !strings.Contains(got, "h.yaml:"+line) || strings.Count(got, "h.yaml") != 1 {
			t.Errorf("got %q, want only line %s blamed", got, line)
		}
	}
}

func TestChildrenDoNotInheritSettings(t *testing.T) {
	for _, name := range []string{"CONFIG", "ID", "URL"} {
		t.Setenv("HARBORLINE_"+name, name)
	}
	root, _ := program()
	Forget(root, "url")
	if got := os.ExpandEnv("$HARBORLINE_CONFIG$HARBORLINE_ID$HARBORLINE_URL"); got != "URL" {
		t.Errorf("left %q, want only URL", got)
	}
}

func FuzzFile(f *testing.F) {
	f.Add([]byte("keys: k\nrelay:\n  url: [a, b]\n  id: &x y\n  region: *x"))
	_, relay := program()
	f.Fuzz(func(t *testing.T, text []byte) {
		if _, err := parse("h.yaml", text, relay); err != nil && !strings.HasPrefix(err.Error(), "h.yaml:") {
			t.Errorf("%q does not name the file", err)
		}
	})
}

func TestANodeRefusesAMisspeltNameInItsEnvironment(t *testing.T) {
	for name, refused := range map[string]bool{
		"HARBORLINE_REGOIN": true, "HARBORLINE_CAPACITY-PPS": true, "harborline_region": true, "HARBORLINE_BUCKET_NAME": true,
		"HARBORLINE_REGION": false, "HARBORLINE_SECRET": false, "HARBORLINE_ENV_PATH": false, "HARBORLINE_SERVICE_HOST": false, "HARBORLINE_RELAY_PORT_443_TCP": false,
	} {
		t.Run(name, func(t *testing.T) {
			t.Setenv(name, "1")
			_, relay := program()
			relay.Annotations = map[string]string{Strict: ""}
			if _, err := Apply(relay); strings.Contains(fmt.Sprint(err), name) != refused {
				t.Errorf("got %v", err)
			}
		})
	}
}

func TestAKubernetesServicesAddressIsNoSetting(t *testing.T) {
	for value, want := range map[string]string{"tcp://10.96.0.7:443": "443", "8443": "8443"} {
		t.Setenv("HARBORLINE_WEB_PORT", value)
		_, relay := program()
		relay.Flags().Uint16("web-port", 443, "")
		if _, err := Apply(relay); err != nil || relay.Flag("web-port").Value.String() != want {
			t.Errorf("%s gives the port %s, and %v", value, relay.Flag("web-port").Value, err)
		}
	}
}
